# OPS-1401: a rescue passed over a lost branch that was shorter than the kept one

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A second recovery went back to the longer branch that the first had given up, and lost the 20 messages from between the two. `rescue` on their only disk wrote none.

**Cause.** It took every height up to the plan's base for kept, whichever branch the folder was on.

**Fix.** If the plan's line passes over the recovery in whose views a log ends, `KeptHeights` keeps that log only up to that recovery's own base. The plan does not list such a recovery, so its bases come from the data folder or the store.

**Limits.** A store knows only the last recovery that its node has enacted. Once the node has run under the new plan, only its old folder can tell where the branch began. The guide has `rescue` run before that.

**Test.** `KeptHeightsTest`.
