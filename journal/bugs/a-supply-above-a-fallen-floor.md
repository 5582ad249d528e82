# OPS-304: `sign` gave up a supply after another member had started afresh

**Found by** a model that had not written the code, on real processes with four members.

**How it showed.** Two members had restored old backups, and a third supplied a newer one. One of the two then started afresh. `sign` asked for nothing, printed a `LOSS` and signed. Ten of twenty acknowledged messages were lost, although they lay in the recovery's folder.

**Cause.** A supply begins at the floor of its time. The planner followed each member's ranges only from the present floor, which had fallen, although another member's supply filled the gap.

**Fix.** Once each member's supply has been followed, all ranges are offered again until none leads any further (`RecoveryPlanner.join`). `enact` reads the files in the same way. If nothing fills the gap, the supply's claims show that it holds more, and it names the reports that it was made for. So `sign` asks that member to supply again.

| Option | Why not |
|---|---|
| Only ask for the supply again | The backup may be gone by then, with all its batches in the folder. |
| Sort all ranges by height, and follow them as one | The first branch to come would hide a later recovery's, and a liar's range could turn every member's chain aside. |
| **Follow each member first, then join what outranks all that** | Chosen. A liar can at worst make `sign` ask for a supply again. |

A plan that a quorum has signed is first worked out without joining, so that the folder of an earlier release can still be signed again.

**Test.** `FoldersHandedInTest#aSupplyCountsWhereAnotherMembersLeadsUpToIt` and `#aSupplyThatNothingLeadsUpToIsAskedForAgain`.

**Cost.** `sign` reads the supplies once or twice more, and `enact` twice more. Only ranges that lead further are verified again.
