# NEW-CORE-70: after a recovery that lost nothing, group 0 logged messages of a revoked app

**How it showed.** A tester of the core found it on real processes with four members, twice in two runs. Two nodes were restored from backups older than a revocation, and a recovery kept that revocation. A third member then ran from its
old backup too, and the fourth, which held the decision, started late. The revoked app's message was acknowledged, and stayed in the log.
So was one to a deleted topic. It also happened with no liar, when the folder that the operators enacted lacked the supplied batches.

**Cause.** It was a hole in the fix of [NEW-CORE-62](bug-new-core-62.md). A node that lacked the base of the governance log could not tell what it had attested, so it insisted on no governance height, as if it were one of the f faulty.
But a recovery may excuse any number of nodes. They voted under the old rights in each topic whose own base they held.

**Fix.** `OwedDecisions.heightFromBeforeAbsence` is never below the height of the last recovery's base in the governance log. That also holds for a running node that learns of the recovery from its peers.

**Why it wedges nothing.** The nodes that held the base insisted on that height already. An honest reporter stores the base when it enacts, and the others fetch it from there. If the base is a lock, the checkpoint that is due after a recovery brings the view change that certifies it.
None of that needs a vote in a topic, and neither checkpoints nor the governance log's own slices wait.

**Test.** `ForgottenRevocationTest#restoredNodesLogNothingUntilTheyHaveTheGovernanceLogsBase` fails without the fix. It also shows that publishing resumes without the liars. Two other testers ran the finder's scripts on the fix, and no such message was logged.

**Cost.** After a recovery of group 0, a node refuses topics' slices as `UNAVAILABLE`, and votes for none, until it has certified the governance log up to its base.
