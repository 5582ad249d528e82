# NEW-CLIENT-70: a lost batch that had only been fetched ahead stopped a subscriber with a false `DIVERGED`

**How it showed.** The developer who worked on [NEW-CORE-61](bug-new-core-61.md) saw it by reading, and a test then showed it. A subscriber read a backlog in stripes and was paused. A recovery kept all that it had read, and lost the stripes that it held.
When it resumed, it stopped with `DIVERGED` at a position that the app had never reached (promise 6).

**Cause.** The cursor moved past a stripe first, and only then asked whether a recovery had given up its head.

**Fix.** A stripe that a known recovery gives up is dropped with the rest, and the partition goes back to its subscription. That was [already so](bug-new-core-35.md) for a stripe of an earlier recovery than the cursor's.

**Siblings.** A delivery and a trim point are judged when they arrive, and are not held.

**Test.** `StripedReaderTest#stripesThatARecoveryHasLostAreDroppedIfAllThatWasReadIsKept`, which fails without the fix.

**Cost.** None.
