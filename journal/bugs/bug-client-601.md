# CLIENT-601: a true gap that was taken without a quorum stopped a subscriber at the next change of keys

**Found by** the full checks, as seed 10 of `RosterChangeTest` on d323291cd.

**How it showed.** A subscriber took a gap on a checkpoint with a retired key's signature, while no quorum answered. The roster changed a second later, and it stopped with `BAD_DATA`, although it had read that very checkpoint in the chain since.

**Cause.** No later range was taken to say anything about a jump.

**Fix.** Once the chain holds the checkpoint, the jump is as well confirmed as the chain.

If the keys change before that, the subscriber asks a quorum where the log starts, and reads on if it starts at the jump's end or later.

**Tests.** `UnconfirmedReadsTest`, and `ClientOneChangeBehindTest#aTrueGapThatWasTakenWithoutAQuorumOutlastsAChangeOfKeys`.

**Cost.** That partition delivers nothing until a quorum has answered. At first it still stopped after an outage of 30 s. Now only the time in which a quorum answers counts (`#soDoesOneThatNoQuorumBearsOutForMinutes`).
Dropping the limit altogether failed: after a forged trim point the members answer without ever settling the question, and the app was never told.

**What nobody can tell.** It stops if it took something else without a quorum before the gap. The hashes between that and the trim point are gone from every member, so thieves' forgeries would look the same (`#aTrueTrimPointDoesNotBearOutAForgeryBeforeIt`).
That error was `BAD_DATA`, which claims a proof that nobody has. It is now `UNVERIFIABLE`, in both histories (`#aTrueMessageThatCanNoLongerBeCheckedIsNotCalledBad`).

It is not `UNCONFIRMED`, since no quorum can ever confirm it, and an app should know from the failure alone whether the partition goes on. To report it and read on, as after a gap, was weighed too. But the jump itself may be the thieves', and would then skip messages that the true log still has.
