# KB-23: a lying member logs its rate once for each leader (open)

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** A lying home sends its whole rate to each of three leaders, and all of it is logged.

**Cause.** A leader and its voters count only what that leader has logged, since a lying leader can hide its batches from some replicas.

**What was weighed,** on paper. A leader could drop by the sum over all leaders, if its followers excused that by a sum that includes what they have fetched. A follower that catches up would then see honest members in debt,
and stop timing their slices, which P6 needs. Nothing was built.

**Test.** `RateQuotasTest#aLyingHomeGainsOnlyABurstFromEachFurtherLeader`, marked as expected to fail.
