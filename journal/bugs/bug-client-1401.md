# CLIENT-1401: an app that is revoked around a recovery never learns it (open)

**Found by** the simulator, with mixed seed 58000068, on 4b8dffdf1 and 60a959a25. It was not tried on real processes.

**How it showed.** The revoked app's messages had no outcome after four minutes. It asked the members in turn for the recovery's proof, and each answered `FORBIDDEN`.

**Cause.** By the trace and by reading, an app believes its revocation only from the governance log, and believes no member's log before it has the proof of that member's recovery. `QueryHandler` refuses that proof to a revoked app.

**No fix has been tried.** The proof lists every partition, so to serve it would tell a revoked app about them.

**Marked test.** `RevokedAcrossARecoveryTest` runs the seed.
