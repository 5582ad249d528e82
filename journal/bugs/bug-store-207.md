# STORE-207: after a full disk, every start filled it again

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** Another program filled a disk during an archive pass. With 120 MiB freed, each start ran out of room and exited.

**Cause.** A pass began without a look at the free space.

**Fix.** A pass waits until it fits, also the last one of a clean stop. Meanwhile it causes no back-pressure, so decisions and checkpoints that free room still get in.

**Cost and limits.** A start replays the longer journal until then.

**Test.** `RestartOnAFullDiskTest.aPassWaitsUntilItFitsAndTheNodeVotesAndStopsMeanwhile`.
