# NEW-CLIENT-44: two false alarms that came with other fixes

**How it showed.** A tester of the library found both on real processes.

- Since [NEW-CLIENT-37](bug-new-client-37.md), a reader that had saved a time was told of a gap from offset 0, though it wanted none of the earlier messages.
- Since [NEW-CLIENT-33](bug-new-client-33.md), `proveExtension` called the start of a partition lost if that was empty at a recovery.

**Cause.** The saved offset was dropped. And a position at height 0 was compared with a base that holds no batch.

**Fix.** A saved time starts at that time and at its offset. A position at height 0 is never lost, as for a subscriber.

**Tests.** `SavedTimeTest` and `TrimmedPositionAfterALossTest#theStartOfAPartitionThatWasEmptyIsNotLost`, which failed before the fix.

**Cost.** None.
