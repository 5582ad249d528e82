# OPS-212: `sign` showed no lost decisions although a receipt proved them

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** A recovery from backups lost a revocation and a topic. That topic's receipt was in the folder, and no loss was shown in the governance log.

**Cause.** The planner was given only the receipt's own batch, and none of another group.

**Fix.** It also takes the receipt's checkpoint of the governance log and the governance height that its batch names, whatever the group. The bases' own `governanceHeight` is left alone, because replicas act on that. An old folder can now list more losses than its plan did, so signing again takes the approved plan if it keeps the same.

**Test.** `ReceiptsInARecoveryTest.aReceiptProvesThatDecisionsAreLost`.
