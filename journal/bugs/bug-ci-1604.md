# CI-1604: a gateway that died just after a first refusal let the waiting consumer in

**Found by** the full checks, on b07bede43. In `WaitingConsumerTest#itGoesOnWaitingAfterItsGatewayIsRestarted` the consumer got its offsets after the first restart.

**Cause.** The fix of [LIB-1504](bug-lib-1504.md) listed a waiting client in the claim only at the next tick. The gateway had by then refused the client and logged that, and the test kills it on that line.

**Fix.** The first refusal and the log's line now follow the write. That costs the refusal one write of the claim.

**Tests.** The test that found the bug is unchanged, and shows it only now and then. A copy that kills the gateway within a millisecond of the line failed in three runs of three before the fix, and passed in three of three after it.
