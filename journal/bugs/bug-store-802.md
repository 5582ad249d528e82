# STORE-802: a gap among expired segments made a recovery lose all that followed

**Found by** a model that tried to break the fix of [OPS-404](bug-ops-404.md) and had not written it.

**How it showed.** A store lacked a segment below the trim point. A recovery kept none of the 368 unexpired messages.

**Cause.** The trim point is stored only by the hourly audit, and nothing else led past a gap.

**Fix.** A recovery works the trim point out from the last checkpoint in the segments.

**Cost.** None.

**Test.** `ColdFolderTest.aRecoveryPassesAGapThatHasExpired`.
