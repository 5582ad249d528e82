# A test of the fixes of recoveries, disks and consensus

A model that had written none of them ran four real members, at 9c5a81c2d and then at 568c04aac. Nothing later was run.

## Finds

- STORE-1301 is a loss, and a rest of OPS-1003. It showed with a flipped bit and with a zeroed sector. Both cases lost nothing on 568c04aac.
- STORE-1302 is a loss, and another rest of OPS-1003. It was seen once, in the plan. The tester did not run its script or its fix.
- OPS-1301 is a wrong label in the metrics after a member is replaced. It was seen in one run, and its script was not run.
- CORE-407 is not wholly fixed. It failed in one of two runs.

## The fixes

| IDs | What was done | Outcome |
|---|---|---|
| OPS-1003 | The only holder's journal rotted in an app's name, a sector, the first sector, a decision that backups hold (also with a restart), a later decision and a later message. It also rotted after two changes of node keys. | STORE-1301 and STORE-1302. Otherwise all was kept that a backup could bridge, and each loss was shown. |
| KB-4 (rescue) | It ran after each of those. | It saved 100 of a lost topic's 100 messages, and 1,500 of the 1,568 that a rotten message cost. The 68 are presumably its batch, which is a listed limit. It wrote no kept message. |
| KB-11, OPS-705 | e5fc271fd changed an authority key and replaced a member. Then came mixed releases, the vote, a change of key across the vote, a further change, a replacement, a wipe and a recovery. | All present members' profiles published at each stage. 44 receipts and exports verified in Java and JavaScript, with the first and the last roster. Audits passed. A running old publisher had nothing logged after the vote. |
| OPS-702 | The shares were read from each node during that run. | They agreed. A new authority key kept the 6 MB, and a newcomer began at 0. OPS-1301 showed. |
| CORE-204 | Three topics took 1.4 MB a second each through two kills, a freeze, a wipe and a restart. Two retentions were then lowered. | Each subscriber got 36,660 or more messages in order. A limit of 8 MiB left 9 MB, and nothing went early. The CI cut the run off before its last audit. |
| CORE-405, CORE-406 | The cases of their scripts ran together, each on its own shaped line. | They held. The publishes took 96 s and 85 s, and the receipt 65 s. |
| CORE-407 | Its case ran twice, with one message of 1 MB over 128 kbit/s. | **It failed once.** Nothing came in 330 s, and the reader left members 28 times. The last was called frozen because another "proved that documents-0 has reached height 2". The second run got the message after 149 s, and its controls after 33 s at 512 kbit/s and 1 s at 20 Mbit/s. The difference is not explained. |
| KB-7 | One member enacted a dropped plan, one of whose signers then changed its key. | Publishing went on, and a new client at that member read all 8 messages. The part with an empty node gave no verdict. |
| CORE-804, KB-6, KB-17, CORE-803, b9caadebd, NEW-DISKS-101, NEW-DISKS-102, NEW-PROGRESS-101, OPS-1001, OPS-1007, OPS-405, STORE-214, KB-3, NEW-SIM-3, OPS-1004, OPS-1006 | Not tried. The changes or their pages were only read. | |

None of the scripts of OPS-1003, OPS-1001, OPS-1004, OPS-1006, OPS-702, CORE-204 and KB-3 was rerun.

Four runs gave no verdict. In two, a state file already covered the rotten bytes. In one a port was taken. In the run for KB-7 the nodes never became ready, presumably because the script had left two of four with forgotten votes.

## Second checks

- **Negative, and since mended.** 03a18b1db wrote a new `DeadLinksTest` over the old one, and so deleted eight fault tests. They are back unchanged.
- **Negative.** KB-16 is not shown to be no bug. Its 851 messages a second were the worst 30 s of an overload with frozen members, so they bound the capacity only from below. Three cores carried 5.6 times as much as two, which suggests a collapse. The storm was not repeated, and seed 90142 was repeated on 8 cores, where each node first had 0.4 of one. It should stay open. This tester had no time to repeat it.
- NEW-SIM-30 holds. No assertion or bound changed, a failed call still fails the run, and a restart resets the count. It does lighten the workload in long outages, where no run now has over 16 such calls open for a publisher.
- `RateQuotasTest`, `BadInputTest`, `aLostTopicLeavesTheStoresAfterTheDefaultRetention` and the tests of ebee45fed are as strict as before, or stricter. `RoomForEveryoneTest` allows a narrower range, which is higher by the new checkpoint.
- `RecoveryFromARottenDiskTest` needs its rot in the last block, and its new retention restores that with the same assertions. Its cases no longer run under the default retention.
- The cases of `LostBranchTest` for KB-6 and CORE-804 hold, since `sign` refuses an unsettled recovery, and they also demand the true bases. The vector that replaces `LostChangeTest` holds, as the old test checked no receipt.
- `DiskTroubleTest` and `ForgottenLostTopicTest` were not wrong, and are restored. The old cases of `NarrowLinksTest` keep their limits.
- `CoreWallTest` was eased from 14,750 lines to 14,965. It is no fault test. The new hash in `FolderFormatTest` was not checked.
- The argument of OPS-405 holds, and so does that of KB-4 for what follows a lost batch. For the batches before it in a block, the page itself names a fix that was not built, so that part is open.
- governance.md's advice on a replaced member's messages states a cost of the fix of OPS-702. No added line of the guides that was read stands in place of a fix.

## Leads

- Under load, a wiped node took about 44 s to be ready, and a killed one about 6 s. It was not compared with a build that has fewer checkpoints.
- The checkpoint after each mebibyte was not tried with clocks that differ, or with many partitions.
