# NEW-KAFKA-14: the handover log can drop a run whose batch may still come again

This bug is open.

**How it shows.** By reading, and in a unit test of the handover log. It keeps an app's last 200,000 runs. A producer stores its run anew once 100,000 have followed it, but only when it sends.
So if an acknowledgement is lost, over 100,000 further runs begin before the retry arrives, and the gateway is replaced meanwhile, the successor takes the retry for a new batch and logs it twice. The whole case was not run on real processes.

**Cause.** Every write of the claim lists all pages, so their number is bounded.

**What was weighed.** Nothing was built. Waiting for room would limit an app to 74 runs a second, and more than eight busy producers in one partition take a run for most batches.
Storing live runs again before their page goes is left to try. It needs entries that say where a run ends, which now follows from their order.

**Test.** `HandoverLogTest#aRunReachesTheSuccessorHoweverManyHaveFollowedItInItsTime`, which is marked as expected to fail.
