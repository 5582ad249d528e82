# NEW-PROGRESS-101: a height that a liar had hidden stayed hidden after it stopped lying

**Found by** mixed seed 56000454 on 44449001f, one of three that failed among 600.

**How it showed.** Of four members, one had lost its votes and one had stopped lying. The governance log stood still for the remaining 180 s of the run.

**Cause.** Only the liar had the certificate of a batch that changed the roster, and it had left that height out of its heartbeats. Those list only what has changed, so it never named the height again.
It did not vote for a batch that it had certified. Nothing may follow a change of the roster before that is certified, so no later batch could bring the certificate either.

**Fix.** While a slice has waited for 30 s, a node asks all peers for all their heights every 64 heartbeats. It did so before only if a peer had claimed too much.

**Test.** `HiddenCertificateTest` failed without the fix. Three earlier forms of it hid an ordinary batch and passed without the fix, because the next batch's certificate covered that one.

**Cost.** One survey from each peer every 6.4 s during a stall.
