# KC-4: a native reader followed a thief's position, with only a line in a log

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** An app without a listener for warnings went on from a position that a revoked key had saved.

**Cause.** To stop would have hit every [routine change of keys](bug-kc-19.md).

**Fix.** Such a reader now fails with `POSITION_EXPIRED` wherever it could skip. An app that listens is told, and decides. `tally subscribe` warns, goes on and exits 1, as after a gap.

**Tests.** `LastingPositionsTest#aReaderThatDoesNotListenStopsThereUnlessTheKeyWasOnlyReplaced`.

**Cost.** Below level 3, readers must save under their new keys before the old ones are revoked.
