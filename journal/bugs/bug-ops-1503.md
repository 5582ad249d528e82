# OPS-1503: the promise check's `rolling` could not pass

**Found by** a model that tested the fix of [CORE-1403](bug-core-1403.md) and had not written it.

**How it showed.** `rolling seed=140102` exited 1 on 096aa5fc6, because the vote for the next level was refused.

**Cause.** The scenario was wrong. It expected level 2 and voted for 3, but this release founds an exchange at 3, and the made-up next one has 4.

**Fix.** Its five levels are each one higher, and nothing else has changed. [The later runs](../checks/the-promise-check-with-seven-again.md#later-runs) have the rerun.
