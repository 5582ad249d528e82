# OPS-408: a trim made a node forget a hole in its history

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A member gave up cold history while a topic was being trimmed. It was ready after 19 s, with holes in 9 of 24 partitions.

**Cause.** A hole is listed by its first height, and an entry went once the trim point had passed that.

**Fix.** Such an entry now moves to the trim point, unless the next height is on the disk. To list each hole up to its end was rejected: after one lost object, the repair would then read all the cold history behind it.

**Cost and limits.** With cold history, one needless range may be fetched.

**Test.** `ColdFolderTest.norDoesATrimMakeItForgetTheRestOfAHole` and `norDoesOneThatOvertakesARepair`.

**What failed.** That alone still left two holes on real processes. A trim that overtook a repair or the survey also dropped the hole. Both now go on from the trim point.
