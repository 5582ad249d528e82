# CONN-304: `tally subscribe --idle` exited 0 in the middle of a backlog

**Found by** three models that tested the commands on real processes and had not written them. The others called it [OPS-301](bug-ops-301.md) and CORE-402.

**How it showed.** After a stall of its line, the command printed 4,095 of 40,000 messages and exited 0. Over 500 kbit/s it printed 64 of 2,000, with no fault.

**Cause.** Silence was taken for idleness.

**What failed.** The first fix counted a partition as idle if its subscription was confirmed and no ping was overdue. That covered outages, and missed slow lines.

**Fix.** `isHeldUp` asks the members for their heights. It is false only if a quorum has nothing more or, without one, the member in use has not and at most f contradict it. The command bears being held up for a minute, and then exits 1.

**Tests.** `UnservedPartitionsTest#aBacklogThatHasYetToArriveIsNoIdleness` and `#twoLiarsCannotMakeABacklogUp`.

**Cost.** One question to each member before an idle exit, and up to 2 s without a quorum.
