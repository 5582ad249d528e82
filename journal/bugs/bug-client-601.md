# CLIENT-601: a true gap that was taken without a quorum stopped a subscriber at the next change of keys

**Found by** the full checks, as seed 10 of `RosterChangeTest` on d323291cd.

**How it showed.** A subscriber took a gap on a checkpoint with a retired key's signature, while no quorum answered. The roster changed a second later, and it stopped with `BAD_DATA`, although it had read that very checkpoint in the chain since.

**Cause.** No later range was taken to say anything about a jump.

**Fix.** Once the chain holds the checkpoint, the jump is as well confirmed as the chain.

**What remains.** The subscriber still stops if the change comes before it has reached the checkpoint, or if it had unconfirmed messages before the gap. Nothing that it holds then tells those from a forgery.

**Tests.** `UnconfirmedReadsTest`. The seed passes on its own commit with this change.

**Cost.** None.
