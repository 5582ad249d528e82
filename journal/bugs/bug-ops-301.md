# OPS-301: `tally subscribe --idle` took an outage for the end of the log

**Found by** a model that tested the operator's tools on real processes and had not written them.

**How it showed.** With every node of the topic's group down, the command printed none of 5 messages and exited 0.

Its cause, fix and tests are those of [CONN-304](bug-conn-304.md).
