# GW-1503: a gateway refused every record after the members' clocks had been corrected

**Found by** a model that tested the fix of [CONN-1403](bug-conn-1403.md) on real processes and had not written it.

**How it showed.** The members' clocks were two hours behind during one write of the claim. A gateway with the right date then gave every record `INVALID_TIMESTAMP`, also after they were corrected.

**Cause.** Only the next write showed the certified time again, and that could be a day away.

**Fix.** While its clock seems ahead, a holder writes its claim again after a tenth of the time for which that has lasted. That is after 2 s at least, and 10 minutes at most.

**Cost.** Records are refused while the members' clocks are over an hour behind, and for that long afterwards. A gateway whose clock stays ahead writes 144 more times a day.

**Test.** `CheckedClockTest` has the rule.
