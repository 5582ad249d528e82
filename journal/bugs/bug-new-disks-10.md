# NEW-DISKS-10: on a full disk, a node that had lost its state still served a lost branch

**How it showed.** As [NEW-DISKS-7](bug-new-disks-7.md), with no free space, and with another partition's block in the same history file. The store served the lost branch's batch at height 8, and the scrub called it sound.

**Cause.** The file was set aside only once its other blocks had been moved, and a move waits for room. The start went on without it, and never came back to it.

**Fix.** Such a start copies those blocks whatever room is left, out of the reserve if need be. If the write fails, or a read fails for a moment, the start fails with the marker of the loss still there, and the next one tries again.
A block whose entry in the index is damaged no longer keeps the file in use either.

**Test.** `RepairOfAnotherBranchTest#norFromAFileWithOtherBlocksWhateverRoomIsLeftOrWhenThePowerFails`, which also cuts the power at every step of the start. The damaged entry has no test.

**Cost.** A node that has lost part of its journal, and whose disk is really full, does not start until it is given room.

**Second reading.** By reading only: the copies are durable before the file is set aside, and the marker of the loss outlasts both. The order of the renames is [NEW-DISKS-22](bug-new-disks-22.md).
