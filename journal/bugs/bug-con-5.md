# CON-5: a recovery that showed no loss wedged a partition

**How it showed.** A partition's floor named a governance height that the recovery had lost. The plan showed no loss, and the partition took no message afterwards.

**Cause.** A chain's governance height never falls, and a voter prepares no batch that names a height which it lacks.

**Options.** To leave such heads out of the floor would give up acknowledged messages that honest members hold. To let the governance log grow back was unsafe until [FORK-6](bug-fork-6.md) was fixed.

**Fix.** The plan lists the loss in the governance log, and `RecoveryBases` states the highest height that a base names. The log takes only checkpoints until it is that long. It takes no slice meanwhile, because a change of the roster
below that height would put the kept batch in the wrong epoch.

**Siblings.** The chains of other groups name lost heights too. See [REC-5](bug-rec-5.md).

**Test.** `LostDecisionsTest#publishingResumesThoughTheFloorNamesLostDecisions`. The first reproducer expected the plan to list no loss. This one expects the loss in the governance log, which there is.

**Cost.** `RecoveryBases` has 8 bytes more. After such a loss, governance and those partitions wait for one checkpoint for each lost height. In the in-memory test rig, 120 heights took about a second.

**Second reading.** By reading, a kept batch of group 0 stays in its epoch, and no placement or right is taken from its lost height. A test showed that other groups' batches do not: see [NEW-CORE-6](bug-new-core-6.md).
