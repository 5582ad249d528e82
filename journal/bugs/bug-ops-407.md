# OPS-407: one change of keys made a recovery ignore the stored governance log

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A member rotated its node key, and all machines were lost before anybody had updated a roster file. `report` said to update it, which takes a running node. 100 messages were lost.

**Cause.** The stored log could not prove the change, since a range has only its last certificate.

**Fix.** The node stores the proofs of its roster. If they lead beyond the roster of a command, that writes the later one into the folder of the recovery, and stops.

**Cost and limits.** Members that go back to an earlier epoch on purpose must report without `cold`. A store of level 2 has no such proofs until its node is upgraded.

**Test.** `BackToTheEpochOfTheBackupsTest.withColdHistoryTheChangeIsNotLost`.
