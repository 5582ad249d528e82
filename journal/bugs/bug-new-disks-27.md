# NEW-DISKS-27: rot in the index that a reader met was never mended

**How it showed.** The check of the promises found it, on real processes (`disks`, seed 39096). Part of a file of the index was zeroed. The node started, ran on as current, and could not serve six partitions.
Its repairs waited for good. Nothing wrong was served, and nothing was lost.

**Cause.** A reader took rot in the index for damaged history, and asked peers for a copy. A repair needs the same part of the index, so it never succeeded. Only a start rebuilds the index,
and [CHK-6](bug-chk-6.md) had assumed that the node stops. It did so only if its background work met the rot.

**Fix.** The index remembers damage, whoever met it. The store looks at that whenever it checks the disk's space, and stops the node with the advice to start it again. The service file in `deploy/` does that.

**Test.** `RotThatAReaderMeetsTest`, which flips a bit in a real index and fails without the fix.

**Cost.** Such a node is now away for a restart and a rebuild of its index, where it used to go on voting.
