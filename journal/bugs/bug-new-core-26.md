# NEW-CORE-26: a node could jump to a lost trim point and never see the checkpoint after it

**How it showed.** The developer who fixed [NEW-CORE-16](bug-new-core-16.md) found it by reading, and then in a test in which a node made such a jump.

**Cause.** The batch after a trim point is a checkpoint, and a node that jumps learns from it which rows were removed and which credentials are barred. A checkpoint that leaves no record names its own parent as the trim point.
If a recovery loses just that checkpoint, the new log can have messages at its height, and a liar could put the two together. By reading, three nodes that had jumped so would not apply the bar of [FORK-6](bug-fork-6.md), and could help to log a message twice.

**Fix.** `LogStart.isFollowedBy` demands a checkpoint. Catching up, planning and enacting use it. An honest node's trim point is always followed by one.

**Test.** `LostTrimPointTest#aTrimPointIsNotTakenWithoutTheCheckpointThatFollowedIt`, which fails without the fix. It shows the jump, and not a doubled message.

**Cost.** None.
