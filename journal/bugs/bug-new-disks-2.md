# NEW-DISKS-2: two failed reads made an archive pass or a move destroy a good copy

**How it showed.** In the store's rig, a device failed a few reads in a row and then worked. The block was written as damaged and its original was freed, so only peers had it, and nothing asked them until it was next read.

**Cause.** Since [ST-3](bug-st-3.md), a read that fails twice is damage. The two attempts are microseconds apart.

**Fix.** Once the new file is durable, which shows that the device works, each block that could not be read is tried again. If it can be read now, a pass copies it again, and a move keeps the original until it has.

**Tests.** `PassingReadFailureTest#anArchivePassKeepsWhatItCouldNotReadAtFirst` and `#soDoesAMove`.

**Siblings.** A rebuild of the index: [NEW-DISKS-8](bug-new-disks-8.md). A read that brings wrong bytes once: [NEW-DISKS-9](bug-new-disks-9.md).

**Cost.** A block that is really damaged is read once more. If the same happens to a pass twice in a row, the node stops and keeps its journal.

**Second reading.** By reading only, a damaged copy never counts as the newer one, so the original stays until it has been copied whole. Nothing was found.
Later tests of its two siblings failed, and they are fixed.
