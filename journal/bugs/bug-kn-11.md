# KN-11: history took 3.4 times its charge in partitions with many rows

**How it showed.** Two liars may have 2,048 rows in each of the first 32 partitions. Tiny batches there took 3.43 times their charge, where the founding shares allow for 2.

**Cause.** Each block repeats the table of rows, twice, and holds 256 batches at most. No share paid for that.

**Fix.** A batch with fewer bytes than its partition has rows pays half the difference, shared among its slices (`LogSummary.tableBytesPerSlice`). The table takes at most 0.875 bytes a row for each batch,
so history stays within twice the charge. Rows are counted from the last checkpoint and the first slices since, so every replica charges the same.
Writing the table less often was the other way. It would make a block depend on others, which may be trimmed or damaged.

**Test.** `ManyRowsTest`, with the worst number of batches between two passes.

**Cost.** Honest publishers pay too, as they really take that room: a lone small message costs about 850 bytes more with 2,048 rows, and 7 KB more with 15,000. With under about 300 rows nothing changes.
The state file has 8 more bytes for each partition.

**Mended later.** Beyond 512 MiB of open blocks a tiny message still took more than twice its charge.

**Second reading.** By reading, the count of rows is the same on every replica, because the first batch after a trim point is a checkpoint, which sets it. For the open blocks see [NEW-DISKS-5](bug-new-disks-5.md).
