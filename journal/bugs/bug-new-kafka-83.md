# NEW-KAFKA-83: after a recovery, a Java producer got no acknowledgement for minutes

The check of the promises found it on real processes (`recovery`, seed 51606).

**How it showed.** A gateway was restarted in an outage that ended in a recovery. The exchange was well again, and a patient Java producer's requests timed out for another 2 to 4 minutes. Nothing was lost or doubled.

**Cause.** The failures of [NEW-KAFKA-70](bug-new-kafka-70.md) raise the producer's epoch. `EarlierEpoch` then fetches the proofs of its last slices one after another, and after a restart there can be 326 of those.
Each is from before the recovery, so the library's `ProofScreen` asks all members for it, and then paused for a second before it asked about anything else. That pause was meant for a proof that nobody vouches for.

**Fix.** Once a kept proof has settled a slice, the pause ends, and the next three rounds of questions have none. Late copies of that proof can use up two of them. A liar gains no rounds by itself, since it takes f + 1 members to pass such a proof. What passes has not changed.

**Test.** `LostProofsTest#keptProofsThatAreFetchedOneAfterAnotherDoNotTakeASecondEach`, which fails without the fix. A short form of the case was run again on four real nodes. The producers had drained 2 s after the load stopped, where they had taken 60 s.

**Cost.** Up to three more rounds of pings and resends for each slice that such a proof settles. The proofs are still fetched one after another.
