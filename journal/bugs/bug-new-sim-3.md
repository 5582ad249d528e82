# NEW-SIM-3: a subscriber was told that it had diverged, though nothing was lost

**How it showed.** In one of some 400 seeds of `./tally simulate --losses`. A batch that was only locked became the base of recovery 1, and was certified and read in its views. The honest members then went back to older disks,
and recovery 2 kept the same lock. The subscriber stood at exactly that batch, and stopped with `DIVERGED`.

**Cause.** `KeptHead.givesUp` took every batch of a recovery that a later one has passed over for lost, before it compared the hash.

**Fix.** A batch with the base's hash is kept. Its certificate from the recovery in between is still refused, as the replicas refuse it.

**What remains.** If recovery 2 keeps a longer chain from before recovery 1, a subscriber that stands at recovery 1's base is still stopped, although that batch may be an ancestor. It loses nothing by that, and the members' word has no hash by which it could tell.

**Test.** `KeptBaseTest`. The seed passes on its own commit with this change alone.

**Cost.** None.

**Second reading.** By reading only: the exception is for the base's own hash, and only for a position, never for a certificate. Nothing was found.
