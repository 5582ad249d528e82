# OUT-306: a copy that began after a trim, or had a hole, was not served

**Found by** two models that had not written the code. It is also LIB-302, and the subscriber's side of KN-22.

**How it showed.** A copy held the offsets 126 to 283, and the members kept those from 197 on. A subscriber from the beginning started with the members, and was told that all before had expired.

**Cause.** A mirror answered only with the very next batch, and a cursor could jump only to a trim point.

**Fix.** A mirror may offer its next batch beyond a hole. `Cursor.jumpTo` takes it if a checkpoint proves that the members have dropped all before it, and the last recovery has kept both sides.
Only the messages in the hole are reported, so a hole of checkpoints is no gap. A start at a dropped offset or time is found in the copy too. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Tests.** `MirrorsAsSourcesTest#onlyWhatNoSourceHoldsIsReportedAsAGap`, `#aCopyThatLacksOnlyCheckpointsHasNoGap`, `#aStartAtADroppedOffsetOrTimeIsFoundInACopyByHalving` and `#aLostPositionDoesNotJumpIntoACopyOfTheKeptLog`.
