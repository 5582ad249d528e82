# CHK-6: a rotten block of the index stopped the node with wrong advice

**How it showed.** A zeroed page in an `.sst` file passed the start. At its first read the node stopped, and told the operator to free some space.

**Cause.** Every failure of the store had the same message. Besides, only wrong bytes marked the index for a rebuild, so a sector that cannot be read
would have stopped the node after every start.

**Fix.** Both kinds of rot now mark the index, and the message says that a restart is enough. The node still stops once, since the index is rebuilt only at a start.

**That stop is no bug.** A node may end for a disk that has failed, and publishing is owed only by members whose disks work (P8). It serves nothing wrong and loses no vote. It exits with 1, so the service file in `deploy/` starts it again after 2 s.
[storage.md](../../docs/reference/storage.md) says so in its table of files. This was settled by reading.

**Test.** `RottenIndexTest`. It flips a bit in a real index. For a failed read it only checks how RocksDB's words for one are classified.

**Cost.** None.
