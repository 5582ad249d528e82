# CORE-1402: `isHeldUp` was false for a subscriber that began in an outage

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** No member could be reached. An app subscribed and polled for 12 s, and got no message and no error. `isHeldUp` said that the topic was idle.

**Cause.** It looked only at partitions that had been opened.

**Fix.** A call that waits for its topic, for an added partition or for a quorum's word on the partitions counts too.

**Test.** `UnservedPartitionsTest#oneThatBeginsInAnOutageIsHeldUpUntilThatEnds` fails without the fix.

**Not changed.** A subscriber that reaches only a lagging member, and has all that this holds, counts as idle. [CONN-304](bug-conn-304.md) chose that for P5.
