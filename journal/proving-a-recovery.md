# Proving a recovery

## The problem

A running node followed any recovery that f + 1 peers stated, and a client any that f + 1 members named. One of f + 1 is honest only if they speak at one time, under keys that are in use. Neither held:

- A retired key can speak to a node that starts without knowing of the change.
- A seat's claim outlived its key, so one liar from before a change and two from after it made three.

The fooled node forgot its uncertified commits and stated the recovery itself, so with the two liars it convinced all the others. In `MadeUpRecoveryTest` four honest members replaced an acknowledged message.
In `MadeUpRecoveryOnProcessesTest` seven real nodes followed recovery 1,000, after which there can be no other.

## Which signatures count

| Rule | Verdict |
|---|---|
| Count peers more carefully: drop a claim with its key, and wait for q − 1 surveys | Tried, and it passed both tests. But it is still a count, and every further way to collect three words is a fork. |
| q authority keys of any one epoch, as the governance log asks before it lists a plan | Unsafe. Retired keys may all leak, so three old ones and two liars could make up a recovery at any later time. |
| q authority keys in use, as `enact` asks | Safe, but a plan often has just five signatures. The first change of an authority key would shut out every new client and rebuilt node. |
| q keys of one epoch, and a certificate from the recovery's views | It proves the number and not the bases, so thieves could still misstate what a real recovery kept. |
| A proof that the governance log listed the plan while its keys were in use | It never lapses. But an empty node of group 0 cannot take that part of the log before it knows the recovery, so the proof would have to be built from the disk, with an anchor, and travel by itself. It also needs `tally recover record`. Not built. |
| **q signatures, more than f of them by keys in use** | Chosen. It is the rule for certificates, and the one by which `tally recover sign` already lets a member sign again. |

The price is that the proof lapses once three of five signers have changed their keys. So nodes keep the best signatures that they see, `tally status` asks for new ones after the first change, and `tally` refuses the change that could be the last.
One honest signature shows that a plan is a true one, but not that it is the only one of its number. The [threat model](../docs/threat-model.md#lost-disks-and-recovery) states what is left.

A node at first followed at once if q of the keys were in use by its own roster, and otherwise waited for q − 1 peers. Seed 26 with `--rosters` on de3a9f41 showed that to be unsafe: a node had lost its disk, and by its old roster file
the liars' keys and leaked retired ones were a quorum in use. It stored the made-up recovery 4 ms before it heard of the changes. Now a node always waits for q − 1 peers, without whom it could not vote anyway.
A reader of that fix found a second way: a heartbeat that was inspected under the old roster, and taken in after those peers had answered, kept its old count. The keys are now always counted again.

A third reading, as the holder of two seats and of all retired keys, found nothing new. It tried these:

| Attempt | Why it fails |
|---|---|
| Overwrite an honest peer's waiting proof, with its retired key | Once the node has that peer's survey it has its roster too, and `Core.hears` drops the thief. |
| Be counted among the q − 1 before the change is heard of | `hasAnswered` goes with the key. |
| Have an honest proof judged by the old roster, and so dropped | Its sender's connection tells of the change first. |
| Replace the enacted plan by a rival of its number with more signatures | Only equal bases are kept. |
| Be all of the first q − 1, with peers that have lost the change too | That works, and is [assumption 3](../docs/reference/protocol.md#what-this-assumes). The latest roster file rules it out. |

## Clients

A plan holds one flat hash of all bases, so a client must fetch them all to check one: 54 bytes for each partition, or 324 KB for 6,000 (calculated). A Merkle root would be smaller, but plans that are already signed have none, and clients would need both ways.
So a client fetches them once for each group, from one member, and only when a member names a recovery that it does not know. In return it no longer asks seven members about each partition that it reads. An exchange without a recovery pays nothing.

A first version followed any signed plan at once. But two liars can complete a plan that three honest members signed before all gave it up, and so stop subscribers with a false `DIVERGED`. A quorum that has not enacted a plan now puts it off.

Members' words are still counted for what no signature can show: that there has been no further recovery, and that a proof which the bases do not rule out is in the present log.

## Stored data

A folder of format level 1 holds the bases without the signatures. Its node trusts its own disk as before, and takes the signatures from the governance log, from a peer, or from a second `enact`.

## Why the simulator missed it

It leaked a key only once every honest machine had the change, let no thief connect, and had no lie about a recovery. It now has [all three, and seats that lie in turn](../docs/internals/simulator.md#stolen-keys).

| Planted bug | Caught by | First seed |
|---|---|---|
| `recovery-on-peers-word` | `RECOVERIES_ARE_SIGNED` | 6 |
| `survey-outlives-its-key` | `WORDS_GO_WITH_THEIR_KEY` | 18 |

Both invariants fail at the first wrong step, and not at the fork that could follow. At first the thieves only kept a seat's true holder away from their victim, and four minutes of seeds without `--amnesia` did not catch the second bug.
With lost disks in every storm, and a network that lets through no more peers than the thieves need for a quorum, it took under a minute.
