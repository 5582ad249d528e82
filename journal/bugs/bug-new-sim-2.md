# NEW-SIM-2: recoveries could trim the governance log, and every empty node then crashed

**How it showed.** In 2 of the first 200 seeds of `./tally simulate --recoveries`. The governance log held no command yet, and two recoveries each put a checkpoint in it.
The second trimmed the first. A node with an empty disk was then sent that trim point, and stopped with "Governance batch 2 does not follow". The trim was certified, so no node could ever have been rebuilt (P7, P8).
By reading, a recovery that loses the whole governance log and then fills it with checkpoints does the same.

**Cause.** A checkpoint of a partition that has no record left trims the checkpoints before it too, whatever the retention. The governance log's first batch had always been a command, until recoveries wrote there.

**Fix.** That rule does not apply to the governance log (`LogSummary.checkpointAt`).

**Test.** `RecoveryOfAnEmptyGovernanceLogTest`, which failed with that crash before the fix. The simulator now also checks every checkpoint of that log.

**Cost.** None.

**Second reading.** By reading only: the governance log has no topic, so its retention is unlimited, and no other rule trims it. No fault was found.
