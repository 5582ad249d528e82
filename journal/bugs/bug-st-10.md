# ST-10: the archive pass hung once the state passed 1 GiB

**How it showed.** With 50,000 partitions and full founding budgets, the pass never ended, and it held the lock that reads need.

**Cause.** Doubling a `ByteWriter` of 1 GiB overflowed, so each further write copied all of it.

**Fix.** It grows in longs. That alone would move the limit to 2 GiB, which marks and open blocks can pass, so the state is no longer in one array at all:
`StatePieces` writes and reads it in pieces with a checksum each, and an `ImmutableFile` may be longer than 2 GiB.

**Tests.** `ByteWriterGrowthTest` and `LargeStateTest`. They replace a reproducer that needs 5 GB of heap. That one, with 50,000 partitions, passed once on the fix.

**Cost.** The folder's format is now 9.

**Second reading.** By reading only, no item spans two pieces, the footer's checksum covers each piece's own, and a buffer that is used again writes none of its old pieces. Nothing was found.
