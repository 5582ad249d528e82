# OPS-1402: a bucket that throttled one prefix made a recovery lose that topic, with no `LOSS`

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** All disks were lost, and the only bucket answered `503 SlowDown` under one partition's prefix. Every command exited 0, and 0 of 100 messages were kept. `rescue` found none, and released the segments.

**Cause.** Since [STORE-203](bug-store-203.md), an object that fails four times while another can be read counts as damaged. For a running node a wrong guess costs one upload. A recovery took it as final.

**Fix.** A recovery never guesses. To `NodeBucket.forARecovery` such an object is an outage, so `report`, `supply` and `rescue` fail and name it. To go by the status code would not do, since each store reports rot in its own way.

**Cost.** An object that has truly rotted, in a store that checks its data, stops those commands until the operator deletes it.

**Test.** `ColdFolderTest#aRecoveryTakesNoObjectThatKeepsFailingForDamaged`.
