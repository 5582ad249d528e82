# OPS-401: a recovery lost a topic that was trimmed before its first upload

**Found by** a model that tested the operator's tools and had not written them. Another had suspected the same of a refilled store.

**How it showed.** Every store held all the unexpired messages of a topic whose retention had been lengthened. A recovery from empty folders kept none of them.

**Cause.** A trim point was stored only before a segment was deleted. Without one, nothing proves that the log may begin with the first segment.

**Fix.** The trim point goes before any segment that begins a trimmed log. The audit reads it back in every round while the partition has segments, and writes it anew if it is lost.

**Cost and limits.** One more read for each trimmed partition in each round of the audit. A store of an earlier release gets its trim points in the first round.

**Test.** `ColdFolderTest.aRecoveryTakesALogThatWasTrimmedBeforeItsFirstUpload` and `aTrimPointThatTheStoreHasLostIsWrittenAnew`.
