# GW-806: an idempotent producer's new records fail at every try, if its batch begins with a record that another had logged

**Who found it.** A model that tested the gateway and had not written it.

**The promise.** K4 says that a producer goes on unaided however long it lives or sleeps.

**How it showed.** Two processes of one job each had an idempotent librdkafka producer, and gave their results the input's timestamps, as Streams and MirrorMaker do. The second took a partition over, later than `--producer-idle` after the first had last written there. It repeated five results, as a job does that goes on from its last commit, and added 90 new ones. All 95 failed with `UNKNOWN_SERVER_ERROR`, and again when the app sent them anew.

**The control.** The second process takes over at once.

**Cause.** `ForgottenRuns`, which came with 8dbb344a6, fails a whole batch if any of the app's idempotent producers has logged its first record. It searches after `--producer-idle`, even where the gateway has forgotten no run and so could know that this producer never wrote there. The page of KC-2 gives this as a cost, and the known issues do not list it.

**Fix.** The search ends at the latest time of which a run can really be forgotten. That is a day ago, unless the gateway has made room for producers, has taken over a claim with many pages, or doubts the producer after a recovery.

**Cost.** None. A batch still fails if it begins with another producer's record from that forgotten time, with its timestamp.

**Test.** `VeryLateRetryTest.soMayAnOldOneWhileNoRunIsForgotten`.
