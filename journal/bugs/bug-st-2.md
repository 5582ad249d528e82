# ST-2: a node could not run on a file system with blocks above 4 KiB

**How it showed.** On XFS with blocks of 64 KiB a node stopped at its first archive pass, and at every restart.

**Cause.** `FileDisk.writeInBulk` chose direct I/O by position and length. The JDK also wants the buffer's address aligned to the file system's
block, and it was aligned to 4 KiB.

**Fix.** The buffers are aligned to their own size, 256 KiB. `FileDisk` also checks the address, and makes an ordinary write and sync if anything does not fit.

**Test.** `LargeFileSystemBlocksTest` has `statvfs` report 64 and 128 KiB to a store in a process of its own. A store also ran and restarted on real XFS with blocks of 64 KiB. Whole nodes were not run there, and ZFS was not tried.

**Cost.** 252 KiB more memory for each file that is written at once.

**Second reading.** By reading only: a buffer of twice the alignment always has an aligned half, and the journal does not use direct I/O. Nothing was found.
