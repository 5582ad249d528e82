# NEW-KAFKA-14: the handover log dropped a run whose batch could still come again

**How it showed.** By reading, and in a unit test of the handover log. It keeps an app's last 200,000 entries. A producer stored its run anew once 100,000 had followed it, but only when it sent.
So if an acknowledgement was lost, over 100,000 further runs began before the retry arrived, and the gateway was replaced meanwhile, the successor took the retry for a new batch and logged it twice.

**Cause.** Every write of the claim lists all pages, so their number is bounded. Nothing looked at what a page held before it went.

**Fix.** `StoredRuns` knows each producer's first entry. Once 150,000 have followed that, one further entry restates all of the producer's runs, whether or not it sends. It says where each run ends, since the entries from which
that followed are dropped too. A successor counts on from what it inherits. A gateway admits at most 100,000 pairs of a producer and a partition, but can inherit more. With over 125,000 it answers all idempotent producers `NOT_ENOUGH_REPLICAS`
until enough are past their time. The old rule, by which a producer began a new run when it was far back, is gone.

Waiting for room alone would have limited an app to 74 runs a second.

**Tests.** `StoredRunsTest`, against a log that keeps exactly 200,000 entries. It replaces the expected failure in `HandoverLogTest`, which asked the log itself to keep any number. That one now shows that it keeps 200,000.
Three of its five tests fail without the restating. The whole case, with that many runs, was not run on real processes. `GatewayTest` and `RenumberedBatchTest` passed there once with a build that restated a producer after each of its entries.

**Cost.** Each producer takes one more entry in every 150,000. With a full table that is two more entries for each run. An entry has one more byte.
