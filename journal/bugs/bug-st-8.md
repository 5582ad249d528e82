# ST-8: a partition with over 32,768 publisher IDs made blocks that nobody accepts

**How it showed.** With 45,000 IDs the store served a range of 23 MB, which peers and subscribers refuse. Above 65,536 the archive pass threw.

**Cause.** A block is cut at 512 bytes for each row, and nothing held that below the largest range.

**Fix.** `LogState.beginChain` caps it at `Limits.MAX_RANGE_BYTES`. Open blocks had that cap already.

**Test.** `BlockOfManyPublishersTest`.

**Cost.** Above 32,768 rows the table is a larger part of each block: a third as much again as the batches, at 45,000.

**Second reading.** By reading only, the largest table that the budgets allow is under 15 MB, so a block's start fits the 32 MiB that its reader takes. Nothing was found.
