# NEW-DISKS-8: two failed reads at a rebuild of the index took a good file out of use, and deleted its segments

**How it showed.** In the store's rig, a device failed two reads of a history file's directory while a start indexed it, and then worked. The file was set aside, so only peers had its batches.
If the batches lay in kept segments, the start then deleted those as orphans, also when the directory was really damaged.

**Cause.** [NEW-DISKS-2](bug-new-disks-2.md) had left this read as it was, in the belief that nothing was deleted.

**Fix.** The directory is read again once the device has taken a write. A file that is still damaged is set aside together with its segments.

**Tests.** `PassingReadFailureTest#aRebuildOfTheIndexKeepsEveryFile`, with failures from each of a start's first 60 reads, and `#aFileThatIsSetAsideKeepsItsSegments`. No real device was made to fail.

**Cost.** A start that finds a damaged directory must be able to create an empty file. The segments take room until the operator deletes them.

**Second reading.** A power cut between the renames still deleted the segments: see [NEW-DISKS-22](bug-new-disks-22.md).
