# OPS-303: the live audit said SOUND while a whole group was down

**Found by** a model that tested the operator's tools on real processes and had not written them.

**How it showed.** With all nodes of group 1 killed, `tally audit` said that all copies are the same, and exited 0.

**Cause.** It read the governance log only in group 0, and asked no group that hosts no readable topic.

**Fix.** It reads every group's copies, and compares them all.

**Tests.** `AuditOfAllGroupsTest`.

**Cost.** The audit reads that log from every node, and holds it in memory.
