# ST-7: the reserve did not hold an archive pass

**How it showed.** With tiny messages from an app with a long name, a node that was low on space died of "No space left on device", where it should stop storing and go on voting.
And a store did not start with 10 MB free, although a draft of 60 MB was there to delete.

**Cause.** The reserve went by the journal's bytes, and batches grow up to six times when they are unpacked. At a start, RocksDB's library was unpacked into the folder before the drafts were deleted.

**Fix.** The store adds up that growth as frames come. What the next pass will write beyond the reserve's allowance, its state file included, no longer counts as free. A start deletes drafts first, and unpacks the library
into the temporary folder if the data folder has no room for it. With no room at all the index still cannot open; storage.md now says so, as node.md did.

**Tests.** `ReserveAndSmallMessagesTest` and `RestartOnAFullDiskTest`. On a real tmpfs, a store started when it was full but for a draft, and with 1 MB free. The simulator's disk that is `LOW` had exactly the reserve free, which can now be `EXHAUSTED`, so it has the most that is still `LOW`.

**Cost.** Under such traffic a node calls its disk low or exhausted somewhat sooner.

**Second reading.** The simulator's `LOW` disk was checked by reading. It is never `ENOUGH`, and no invariant depends on the figure. Fewer long moves are put off on it than before, which `SortOfLongJournalTest#itWaitsUntilTheCopyLeavesTheReserve` and the `EXHAUSTED` disk cover.
