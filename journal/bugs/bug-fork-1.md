# FORK-1: an honest wiped leader signed evidence against itself

**How it showed.** With no liar, a new partition's first leader lost its disk, and signed two PREPAREs for one view and height. They verified as evidence that names it.

**Cause.** That of [CON-1](bug-con-1.md). The leader alone had the certificate of the placement. The ordinary view change gave it the lock before the certificate, so it rejoined
the governance log, took the partition for a new one, and proposed in view 0 again.

**Fix and cost.** Those of CON-1: a node rejoins only once it has certified as much as the echoing members have locked.

**Test.** `ForgottenProposalTest`, which failed before the fix.

**Second reading.** Read with [CON-1](bug-con-1.md), whose rule it shares. Nothing more was found.
