# NEW-SIM-3: a subscriber was told that it had diverged, though nothing was lost

**How it showed.** In one of some 400 seeds of `./tally simulate --losses`. A batch that was only locked became the base of recovery 1, and was certified and read in its views. The honest members then went back to older disks,
and recovery 2 kept the same lock. The subscriber stood at exactly that batch, and stopped with `DIVERGED`.

**Cause.** `KeptHead.givesUp` took every batch of a recovery that a later one has passed over for lost, before it compared the hash.

**Fix.** A batch with the base's hash is kept. Its certificate from the recovery in between is still refused, as the replicas refuse it.

**A longer chain.** If recovery 2 kept a longer chain from before recovery 1, a running subscriber at recovery 1's base was still stopped, although that batch was an ancestor. The bases have no hash by which it could tell.
It now fetches its last batch again, as it would for a saved position, and goes by that hash. `UndoneRecoveryTest#aRunningSubscriberGoesByTheHashOfABatchThatBothMayHaveKept` has both outcomes.

**Test.** `KeptBaseTest`. The seed passes on its own commit with this change alone.

**Cost.** None.

**Second reading.** By reading only: the exception is for the base's own hash, and only for a position, never for a certificate. Nothing was found.
