# CI-1603: a moment without a quorum failed the batch of a producer from long ago

**Found by** the full checks, on d1809a671. `GatewayHandoverTest#aJavaProducerThatHasBeenForgottenGoesOnFromItsNumberAtTheSecondTry` got `REQUEST_TIMED_OUT` within seconds, though its request allowed minutes. At about that moment five of its seven nodes had stepped down for two seconds, short of CPU.

**Cause.** Before it logs such a batch, the gateway looks up two offsets by time, to search for a first try. In a quiet partition that lookup fails after two seconds without a quorum, and the batch failed with it. A batch that is only sent waits longer. The error was one that clients retry, so nothing was lost.

The failed run's own message is lost. Pausing the test's JVM or starving it made no node step down, and all 50 such runs passed. A patched build, in which five nodes step down for two seconds out of every four, gave that error in 2 of 36 runs, from that lookup.

**Fix.** `ForgottenRuns` asks again for up to five seconds. With the same patched nodes, none of 72 runs gave that error. One of them got `NOT_LEADER_OR_FOLLOWER`, which clients retry too, and which we did not trace. So the test can still fail if most nodes are starved for long.

**Test.** `VeryLateRetryTest#theSearchForAFirstTryOutlastsAMomentWithoutAQuorum` fails without the fix. The test that found the bug is unchanged.
