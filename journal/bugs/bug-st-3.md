# ST-3: one unreadable sector stopped the node at every start

**How it showed.** A drive reports a bad sector as an error, and btrfs does so for every flipped bit. With one in history, a state file, the journal or the stamp,
the node stopped again at each start, even after peers had mended the data.

**Cause.** Only wrong bytes counted as damage. A failed read was taken for a failed write.

**Fix.** `BadSectors` calls a read that fails twice in an open file damage, and blocks, footers, the journal and the stamp are read through it.
A file that cannot be opened, a closed channel and an interrupt still stop the node, and cost neither a block nor votes. A frame after the last good one that
cannot be read brings amnesia even if no later header is found, because one bad stretch can hide several frames.

**Siblings.** The archive pass, the scrub's rewriting of a directory, a spare segment's first header, and the index (CHK-6).

**Test.** `UnreadableSectorTest`. On real btrfs, with a flipped bit in the stamp and one in history, a store started three times of three and its scrub listed the damage.

**Cost.** A disk that fails the same read twice and then recovers makes the node fetch that block again, or rejoin.

**Second reading.** Tests with a device that fails for a moment found [NEW-DISKS-1](bug-new-disks-1.md) and [NEW-DISKS-2](bug-new-disks-2.md). A bad sector right behind the last frame costs the votes once, and not at every start: `UnreadableSectorTest#aBadSectorRightBehindTheLastFrameBringsAmnesiaOnce`.
