# OPS-1701: `sign` said that a partition would stay halted, and it would not have

**Found by** a model that tried the fix of [OPS-1406](bug-ops-1406.md) and had not written it, on real processes with four members. That fix had caused it, and no release had it.

**How it showed.** Every store lost its oldest segment, and two members their disks. `sign` refused, and advised a plan that gave the whole log up. The refused plan lost only two heights, and its partition went on.

**Cause.** Only the heads of reports counted as past a hole. An empty folder whose store has a gap claims no head, but its node goes on from the store's resume point. What such a store held behind its gap was overlooked too, and could be called lost.

**Fix.** A report lists its holes up to the end of its cold history, and counts as a log of that length. The format is the same, and the limit of `CoreWallTest` rose by 19 lines.

**Limit.** It does not look whether the store has a resume point behind the hole. If not, the `LOSS` is printed but the halt is not foretold. That loses nothing, and a further recovery ends it. It is [OPS-1702](bug-ops-1702.md).

**Test.** `BackupWithColdHistoryTest#aStoreThatGoesOnBehindAHoleCountsAsPastIt` and `whatItHoldsThereIsNotCalledLost`.
