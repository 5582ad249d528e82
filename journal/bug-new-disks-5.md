# NEW-DISKS-5: beyond 512 MiB of open blocks, tiny messages take many times their charge

**This is open.**

**How it shows.** Once the open blocks have filled their room, the remaining partitions get a block at every archive pass. With the room cut to 256 KiB, tiny messages to 40 partitions of 128 rows took 22 times their charge,
where the shares allow for 2. At the real size it takes some 20,000 such partitions in one group.

**Why it is not mended.** No fix was written. The charge must be a function of the chain, and whether a node's open blocks fit is not. Archiving the fullest blocks first would lower the factor, but not to 2.
The cure is to keep open blocks on the disk, or to write a block's table of rows only when it has changed.

**Test.** `OpenBlocksTest#soDoTheyOnceTheOpenBlocksHaveFilledTheirRoom`, which is marked as a known bug.
