# NEW-CORE-27: a store went on proving its trim point with a lost checkpoint

**How it showed.** By reading, while fixing [NEW-CORE-16](bug-new-core-16.md), and then in a test of the store.

**Cause.** After a jump the store keeps the peer's checkpoint, and ignores lower ones as older. If a recovery has lost the peer's, the new log's are lower too, until it is as long as the old one. Readers refuse the lost one,
so by reading they could not get past that node's trim point, even once the new log had stated it.

**Fix.** A lower checkpoint counts as older only if its time is not later. Along one chain times never fall, so nothing changes without a loss.

**Test.** `LostTrimProofTest#theNewLogsCheckpointTakesItsPlaceThoughItIsLower`, which fails without the fix.

**Cost.** None.
