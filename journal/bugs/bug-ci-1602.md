# CI-1602: no test caught one of the planted bugs

**Found by** a whole run of `tools/planted-bugs`, on the product code of 24b0ea64c. It caught 223 of 224. `OverloadTest` passed with `client-failed-confirmation-counts`, by which a hedge that fails to confirm a win counts against the member in use.

**Cause.** That story had caught the bug through the timing of one simulated run, which has shifted since. We did not look for the commit. None of the client's 73 tests of hedging caught it either.

**Fix.** We ran 462 pairs of slow leaders against the scripted exchange, with the bug and without it. With it the client left its honest member in 62, and without it in 54. So a client can still move when leaders are slow in that way, which costs a connection and no message.
Two of the eight cases that differ are now `HedgingTest#hedgesThatFailToConfirmAWinDoNotAddUpToAMove`, which the planted bug names. Both fail with the bug. `OverloadTest` is unchanged.
