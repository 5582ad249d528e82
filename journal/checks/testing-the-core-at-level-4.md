# Testing the core of 0.4.0 under load and faults

I tested commit 0f2f60535, unchanged. Each exchange had four members on loopback, with each node a process of its own, and was founded and changed with the commands of the guides. I found no lost, doubled, reordered or forged message. I found two bugs in which the system refuses what it promises to do.

## What I ran

Apps on the Java library published and read while faults were injected and the members took decisions. Every request and answer was recorded. I started from an earlier tester's apps and checker, and wrote the faults and the decisions anew. The checker bears on P1 to P6, P8, P10, B2, B6, C1, C3, C6 to C9, C12 to C14, C16, C18 to C22, C24, C26, C32, C37, C41, C42, E5, E7, O3, O4 and O9.

| Run | Faults and changes | Sent | Acknowledged | Delivered | Longest wait |
|---|---|---|---|---|---|
| 1, with two groups | Storms of kills, a wiped disk, a restored backup, a lost journal file, a partial cut, a pause, 28 s of absence, and decisions under load. | 9,442 | 9,369 | 20,571 | 5.0 s |
| 2, with two groups and cold history, for 330 s | Two key rotations with kills at the enactment, wipes with kills during the rebuild, restored backups, deleted history files, four full disks, groups taken off and put back, cuts, SIGTERM, growing topics, changes of retention and rates, and deletions. | 27,135 | 26,908 | 142,264 | 10.4 s |
| 3, with cold history, for 150 s | Five rounds of simulated power cuts, in which the file system dropped unsynced writes on up to all four nodes at once, a wipe, and changes of rights, budgets and topics. | 17,409 | 15,120 | 77,777 | 7.8 s |

Run 1 ended early, without its final reading, because the machine refused to let me lower a running node's limit of files. I dropped that fault. After run 2 each member was read alone, and all four folders passed their audit. The checker raised one flag there: `tally verify` called 7 of 270 receipts not conclusive after two changes of keys. C2 allows that, so the checker's expectation was too strict. Run 3 raised no flag. Of its messages without an acknowledgement, 1,449 were forbidden while a right was withdrawn, 590 timed out and 250 had an unknown outcome.

Nine topics with extreme retentions, or a name of 249 characters, were created and written, and the nodes then came through a rolling restart.

## CORE-2401: a key change at which group 0 halts stops new publishers in the other groups

**Promise.** G31 says that a new client can publish and get receipts in other groups while group 0 is down, and G17 says that their existing topics work. Neither has an exception for a change of keys. The protocol's reference does say that a proof with a retired key waits for a quorum, so this may be a price that the promises fail to state.

**What happens.** There are two groups, and bert's node of group 0 is away. The members move carl's node of group 0 to a new machine, and `tally roster enact` does not refuse. Group 0 halts at that moment, as the guide warns. `tally status` shows that group 1 has all four members. Yet a new `tally publish` to an existing topic that lies wholly in group 1 fails with "Too few members answered in time to tell what the governance log holds". So does `tally topic describe`, while `tally subscribe` works. Publishing works again as soon as bert's node is back. Nothing is lost.

**Cause.** The topic's placement is proved by the last checkpoint of the governance log. If carl's retired key is in its certificate, the client replays the log instead. The log's end rests on that key too, because group 0 halted before it could make a checkpoint under the new keys. `GovernanceReader.checkRoster` asks only group 0 to confirm such a log, although group 1's quorum knows the roster too, and a publisher never takes an unconfirmed log.

**To repeat it,** run `CORE-2401-publish-after-key-change`. It showed in both runs of the script, and once before in another exchange. With `CONTROL=1` the same two nodes are away without a change of keys, and all four commands succeed. In an earlier form of the script, bert's node left only after the topic was created. Publishing then worked and only `describe` failed, presumably because that checkpoint lacked carl's signature. With `AFTER=1` the change finishes before group 0 goes down, and all four commands succeed too.

## CORE-2402: an expired proposal of a seat still closes the newcomer's names

**Promise.** G26 says that a proposal expires after `--valid-for`, and G7 says that a member's names are common before it has joined. This is a small bug that takes no fault.

**What happens.** A member proposes a seat for emil, and the proposal expires. `tally proposal show` calls it expired. `tally topic create emil.x` still exits 1, because "the name is in the namespace of emil, whose admission has been proposed". It works once any other record has entered the governance log.

**Cause.** `Decisions.pendingChanges` judges expiry by the time of the log's last batch, which stands still in an idle log. The client checks the rule itself and sends nothing, so trying again does not move that time. `AddGroup` calls the same method, so `tally group add` is probably refused too. I did not run that.

**To repeat it,** run `CORE-2402-expired-seat`. It showed in both exchanges in which I tried it. With `CONTROL=1` an unrelated topic is created after the expiry, and it passes.

## Leads that I had no time for

The first was seen once, with no repeat or control. The rest come from reading the code.

- A node with 800 MiB free, which is under its reserve, fell behind and never became current, even after a restart. Once all four disks were that full, decisions still worked. With one more member down they failed, although three nodes were running. They worked again when that member returned. O6 counts a node below its reserve as failed only while the others have room, so this may break O6 and P9. The script is `core-rig/lead-full-disks.py`.
- An open proposal that has enough approvals only because a member has left seems to stay open, since nobody may approve twice. It takes five members to try.
- Rolling restarts that come more often than a 64th of a retention seem to lose watched time in idle partitions, so that they are trimmed late. This is a sibling of STORE-213.
- `DenialChecker.look` reads only group 0. While that is down, a forbidden publisher in another group may time out instead of being told that it is forbidden.
- With low agreed rates and large messages, a restart of f + 1 nodes may make replicas disagree about an app's debt.
- `tally propose partitions` waits for the decision, but not for the checkpoint that places the new partitions.
- A member's share of the disk is checked before the app's right, so a refusal may name the wrong cause.

I did not try lying nodes, wrong clocks, recoveries, more than four members, limits of files, or resends of named IDs to a trimmed topic on rebuilt nodes.
