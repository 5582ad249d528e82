# CLIENT-1401: an app that was revoked around a recovery never learned it

**Found by** the simulator, with mixed seed 58000068, on 4b8dffdf1 and 60a959a25. It was not tried on real processes.

**How it showed.** The revoked app's messages had no outcome after four minutes. It asked the members in turn for the recovery's proof, and each answered `FORBIDDEN`.

**Cause.** The app had found its topic, and had yet to confirm that no recovery had lost it. That takes the proof of the last recovery, which `QueryHandler` refuses to a revoked app. `PublishClearance` took this for an outage and tried again for ever. So it sent no slice, and only a refused slice would have made it look in the governance log.
The first guess was that the app could not believe that log without the proof. The trace showed that it never asked for the log.

**Fix.** If more than f members forbid it the proof, an app that cannot confirm its topic reads the governance log, and fails with `REVOKED` if that shows so. Liars alone cannot cause that reading.
The nodes are unchanged. To serve the proof would have been shorter, but it tells a revoked app the height of every partition.

**Tests.** `RevokedBeforeARecoveryTest` revokes an app at each of four stages of its first message. With the topic found and unconfirmed, it fails without the fix. `RevokedAcrossARecoveryTest` runs the seed, which passes now.
