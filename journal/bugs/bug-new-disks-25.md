# NEW-DISKS-25: a moment without file descriptors could end a node's reads of its history

**How it showed.** A developer found it on real processes, by taking all descriptors from one of four nodes for 9 s at a time, under load. In one of 14 rounds a read of history failed with "A call to the C library failed".
That node then stopped anyway, since it had a file to make. In a test, a process that lives on fails every later call in the same way, so it would serve no archived batch to readers or peers until it was restarted.

**Cause.** The first read of history links the call that asks Linux to read ahead, and linking opens a library. Java remembers that a class failed to initialize, and the failure was passed on to the read.

**Fix.** Reading ahead is only a hint, so a read goes on without it if it cannot be linked.

**Test.** `OutOfDescriptorsTest`, which failed before the fix.

**What held in that run.** The node stopped in 13 of the 14 rounds, and said why. After those, a restore from a copy without hard links and a kill of all four nodes, every member had all 31,149 messages once.
A read that cannot open its file is reported as damage, with the true reason beside it, and the node asks for a copy. That loses nothing, and was left.

**Cost.** Such a node reads old history without the hint until its next start.

## The rest

A file that could not be opened for a read was still listed as damage. `FileDisk` now also tries to open the folder. If that fails too, the read fails without any damage being listed. `OutOfDescriptorsTest` shows the first half of that.
