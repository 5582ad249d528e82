# CON-10: after a restart, voters took any stale governance height

**How it showed.** A lying leader had 100 new publisher IDs logged under a budget that a quorum had lowered to 2.

**Cause.** The lowest governance height that a voter accepts started at 0, and rose only with the next governance batch.

**Fix.** It starts at the height on the disk, as the one for rights does.

**Test.** `StaleGovernanceHeightTest`.

**Cost.** A replica that restarts within 10 s of a governance batch refuses the height before it that much sooner. A leader that still names it is replaced.

**Second reading.** We read the change, and found no fault. We wrote no test.
