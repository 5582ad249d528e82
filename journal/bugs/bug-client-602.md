# CLIENT-602: a reader of a deaf member could wait just over a second

**Found by** the full checks, as 1,001 ms in the story `deaf`.

**Cause.** A round of 400 ms, 100 ms for a claim to stand, and the patience of 500 ms add up to the whole target.

**Fix.** If deliveries have lately stopped for three quarters of a round, the proof is asked for at once.

**What failed.** With half a round, the story `spam` missed its p99 of 111 ms by 1 ms. Three quarters, a shorter wait for every claim, and half the wait after a pause each passed both stories. Each ran with one seed, so this shows little slack in `spam`, and not that the choice is the best.

**Test.** `StoriesTest#deaf`.

**Cost.** A needless proof now and then.
