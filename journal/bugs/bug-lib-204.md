# LIB-204: `--from-beginning` exited 0 after a real gap

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** Messages that came after the reader or its group had begun expired unread, and the command exited 0.

**Cause.** It excused each partition's first gap.

**Fix.** It asks how far each partition has come when it begins, and excuses only a gap up to there, before the first message ([LIB-508](bug-lib-508.md)). A group that has positions in the topic is excused nothing.

**What else was considered.** `Start.earliest()`. It would drop the line that tells what had expired, and hide the gap of a group whose positions have expired.

**Tests.** `GroupGoesOnTest#soDoesOneThatMissedThemInAPartitionThatWasAddedSinceTheGroupBegan`.

**Cost.** One quorum query for each partition, for which only a gap waits.
