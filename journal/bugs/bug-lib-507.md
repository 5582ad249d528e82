# LIB-507: a new gateway took a quiet group for new, and it skipped an added partition

**Who found it.** A model that tested the fixes of saved positions and had not written them.

**How it showed.** The group had begun before a growth and had not committed. It got none of 100 records. The fix of [OUT-7](bug-out-7.md) caused this, and no release had it.

**Cause.** The count of partitions at a group's start was only in the last gateway's memory, and the next one noted the new count.

**Fix.** At first only an app's first gateway noted it, which reopened OUT-7 for the others. Now it is stored when a group first asks.

**Tests.** `ResumedOffsetsTest#aGroupThatBeganBeforeAGrowthIsNotTakenForNewByTheNextGateway`.

**Cost.** One write.
