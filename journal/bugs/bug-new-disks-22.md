# NEW-DISKS-22: a power cut while a history file was set aside deleted its segments

**How it showed.** In the store's rig, after reading the fix of [NEW-DISKS-8](bug-new-disks-8.md). The power failed once the file had been renamed, and before its kept segments had. The next start deleted those as orphans, so only peers had their batches.

**Cause.** The file was renamed first.

**Fix.** It is renamed last, and its segments from the highest down, so the next start finds the rest and goes on.

**Test.** `PassingReadFailureTest#alsoIfThePowerFailsMeanwhile`, which cuts the power at every step of the start, and failed before the fix.

**Cost.** None.

**Second reading.** By reading, a cut while a start sets aside the files beyond a lost journal is safe too, since the mark of the loss stays until that is done. A test showed that a missing segment hid those after it: see [NEW-DISKS-24](bug-new-disks-24.md).
