# A test of the operator's tools at 0f2f60535

No acknowledged message was lost, doubled or reordered. There are seven new bugs: a leak, four false verdicts, a halt and a weakened passphrase. Their suggested fixes are untried.

Every run used the unchanged programs as separate processes, with four members, small heaps and a busy machine. Cold stores were folders.
Each find has a script that is named by its ID and needs `ops_rig.py` beside it. Run it from a built checkout. It exits 1 if the bug shows, and `CONTROL=1` leaves the trigger out. Each control ran once, and passed.

## What was run, and what held

Each of these three trials ran once. The checker compared each member's copy, read with `--only-member`, with the lines that had been published. It looked for missing, doubled and foreign messages, gaps in the offsets, and each partition's order.

1. **Key changes, a restore and rebuilds under load.** Two groups took 3,494 messages while the operators worked, and 50 before. Two members changed their node keys while a third was down, and that one came back with the founding roster. The fourth member's keys were changed after it had been killed.
   A backup from before all three changes was then restored. One node was killed and rebuilt with its cold store, and another from its peers. No publish failed. All four copies of the 2,373 messages that were kept were exact, and so was a running group's output of the 2,323 in its topic. Two live audits and six audits of folders were sound.
2. **Cold history after three key changes.** A topic was deleted and another's retention was shortened while a node had lost its disk. That node came back and deleted both topics' segments from its store. A second node had its `cold` section removed, and a third lost its whole store.
   All four copies of the remaining topic were exact. An authority key was then rotated and its credentials were voided, which ended a running subscriber and refused a publisher. `credential list` was right.
3. **Moves under load.** A group was added, and 2,851 messages were published through all that followed. An authority key was disowned, a node changed only its addresses, and group 0 and the added group each moved to a spare machine. A node's keys were rotated, a store was removed and another lost, and two nodes were killed and rebuilt.
   No publish failed, and all four copies were exact. An app with only the founding roster then published to the added group.

## Finds

### OPS-2403: the submitting machine's credential opens encrypted topics that do not list it

governance.md has an offline office issue its submitting machine a credential named `authority`, and gives no warning. That profile holds the member's secret. The owner set a topic's readers to one other app, and a message was sent 122 s later. `tally open` with that profile opened the message's sealed receipt.

- **Promises.** X17 and X18. The last paragraph of encryption.md admits that such a profile holds the secret, but neither promise nor the guide that asks for it says so.
- **Runs.** It showed in 2 of 2, of which the second left out the wait. The control names the credential `submitter`.
- **Cause.** `TopicKeyring.issue` gives the secrets to every app that is named `authority`, and `credential issue` stores them.
- **More.** Revoking that key gave no warning, against U16. `tally open` then refused it, but by reading the file still yields every later key. By reading it can also add a rival as a reader through `Governance.setReaders`, since `KeyRegistry` asks only for the name.
- **Fix.** Let `credential issue` never store the secrets, so that only the commands' own short-lived profile has them.

### OPS-2402: a folder that was forged with retired keys is `SOUND`

Three members rotated their node keys, and `tally roster status` succeeded. Old copies of their machines then logged "release container 4711" at the offset where the exchange has "hold container 4711". Under the latest roster, `tally audit FOLDER` said `SOUND` and exited 0.
`tally proposal verify --history` exited 0 for their forged governance log. Both print a line with `NOT CONCLUSIVE` further down. The export of the same messages rightly exits 3.

- **Promises.** E5, G14 and G16, and "Each exits 0 only if all is in order" in evidence.md.
- **Runs.** It showed in 2 of 2. The control audits a true folder.
- **Cause.** `AuditCommand.conclude` and `ProposalCommand.verify` leave conclusiveness out of the exit code. The change to exit code 3 covered only receipts, exports and the like.
- **Fix.** Head both `NOT CONCLUSIVE`, and exit 3.

### OPS-2401: a running node never takes up a new secret under a new passphrase

A member left its secret behind as encryption.md says, and changed the passphrase too. It updated the passphrase's file first. The node called the new `member.secret` wrong and never tried it again, so publishing to the encrypted topic failed.
`tally doctor` exited 0 with "The node has the secret", and `/ready` answered 200. A restart with the same files cured it.

- **Promises.** O10, O29 and X15, and "The nodes need no restart".
- **Runs.** Publishing failed in 2 of 2. A slip in the script ended the first run before it asked `doctor`. The control keeps the passphrase.
- **Cause.** `SecretFile.refresh` sets `lastRead`, fails with the remembered passphrase, forgets that passphrase, and then passes over the unchanged bytes for ever. `SecretCheck` reads the file, and does not ask the node.
- **Fix.** After a failure, read the passphrase anew, and try again whenever it has changed. Let the node report which secrets it holds.

### OPS-2404: `tally status` promises a fault that the group cannot bear

One link between two members was dead. `tally status` exited 0 and said "It bears 1 further fault". Another member stopped, and both publishes failed after 40 s. The same output does show `PARTLY` and says that no member may stop, and `/ready` rightly answered 503.

- **Promise.** O41.
- **Runs.** It showed in 2 of 2. With the link in order, both publishes succeed.
- **Cause.** `ExchangeStatus.faultsBorneBy` counts voters and ignores their links.
- **Fix.** Count with `DeadLinks`, as `lacksANeededLink` does.

### OPS-2407: the advice of `tally doctor` cuts new apps off from encrypted topics

After a change of the authority key, `doctor` advises to "Run `tally keys secret` where your authority key is, and put the file there". That command writes a file without the earlier secret, and says nothing of it. After the node's next start, a new app could not read the topic, and `doctor` said `ok` and exited 0.
The guide does ask for `--earlier-authority`. The topic worked again after `tally topic readers`. By reading, another member's topic would wait until its owner runs that.

- **Promises.** O10 and O20.
- **Runs.** It showed in 2 of 2. The control adds `--earlier-authority`.
- **Cause.** `KeysCommand.secret` does not compare its keys with the member's earlier ones in the roster, although `announce` does. `SecretCheck` looks only for the present key.
- **Fix.** Let `keys secret` refuse as `announce` does, and let `doctor` look for the secret of every announced key.

### OPS-2406: a typed passphrase that is not UTF-8 is silently replaced

A passphrase of 17 Russian letters was typed on a terminal that sends KOI8-R. Seventeen times one letter then opened the authority key, and the true passphrase from a UTF-8 terminal did not. By reading, one umlaut from a Latin-1 terminal is enough for the second half.

- **Promise.** O29.
- **Runs.** It showed in 2 of 2. The control sends UTF-8.
- **Cause.** The bytes are decoded to U+FFFD, which `Passphrase.typed` accepts. `NewPassword` refuses it for a gateway's users.
- **Fix.** Refuse it in a new passphrase. Existing files must still open.

### OPS-2405: removing the `cold` section gets a sound disk blamed

The node fetched its history back, as it should. `tally status` then said that it "has found damage on its disk" and "Check the disk". `tallystick_scrub_repaired_total` rose, on which `TallystickDiskDamaged` fires.

- **Promise.** O10.
- **Runs.** It showed in 2 of 2, and in the second trial above. The control keeps the section.
- **Cause.** `HoleSurvey` lists the heights that had left the disk as damage, and their fetching counts as repair.
- **Fix.** Count the filling of holes apart from the repair of bad bytes.

## Leads

The first two were seen once, and the rest are from reading alone.

- An app that starts with a void credential is told that it "cannot reach" every member, and is not told that it is void. KN-26 has that only for guests.
- Whoever disowns its own authority key gets exit code 1 from `roster enact` and from the first `roster update`, although both did their work. The guide does not say that the update takes the old key.
- `"nextKeys"` that names a missing or unreadable folder passes `tally node --check` and `doctor`, since `GroupFiles.of` takes it for none. The node would exit at the enactment.
- `renewSeals` leaves out resume points and the last segment of an idle partition, which never expires. Removing `formerSeal` when the guide allows it should raise a false alert.
- `Passphrase` uses `System.console()`, so `echo x | tally publish` probably cannot ask for an encrypted profile's passphrase on the terminal.
- "It bears 1 further fault" also ignores a member that evidence has proved faulty.

There was no time for an upgrade from 073fec630, a recovery, evidence from a lying node, a real bucket, frozen nodes, damaged backups or seven members.
