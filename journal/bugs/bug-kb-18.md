# KB-18: a full store never expired anything

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** In a test, a store without room kept all its expired segments and took no new one.

**Cause.** A trim point must be stored before any segment is deleted. In a folder, the draft of a failed upload also kept whatever room was left.

**Fix.** No segment is stored without the object `reserve`. If a trim point cannot be stored, the node deletes that and tries again, while its uploads wait. A failed draft is deleted. To delete the segments first was rejected, since a recovery could then not use the rest.

**Cost and limits.** Up to 32 MiB of each store. A store that other programs keep full, or that was full before this release, still needs room once.

**Test.** `ColdFolderTest.aFullStoreStillExpiresAndThenTakesSegmentsAgain`.
