# CLIENT-602: a reader of a deaf member could wait just over a second

**Found by** the full checks, as 1,001 ms in the story `deaf`.

**Cause.** A round of 400 ms, 100 ms for a claim to stand, and the patience of 500 ms add up to the whole target.

**Fix.** If deliveries have lately stopped for half a round, the proof is asked for at once.

**Test.** `StoriesTest#deaf`.

**Cost.** A needless proof now and then.
