# The replica's cache misses

**Problem.** The replica's thread limits a node. At 50,000 messages a second, votes wait 4 to 5 ms behind its turns. The
aim was 0.4 of the CPU time that it took at fd4d0370, by changes that leave every trace of the simulator as it was.
**That aim was missed: it takes about 0.87.**

`tools/replica-bench` took 8.5 µs a message at fd4d0370, and 8.8 with the fixes since then and a profiler attached. The
profile was flat. The search for a sequence row led with 10%, and most other lines were a field's first read. Of what
the fixes had added, the search for a height's format level took 2.8%, and the look at the last mark's time about 1%.
`ByKey` and the sums for apps did not show.

## What was tried

The builds of a row ran side by side at 50,000 messages a second, on four cores of a busy machine. Each figure is the
thread's CPU time in µs a message, as the mean of the last two windows of one run. A difference of 5% can be noise.

| Change | Before | After | Kept |
|---|---|---|---|
| The present level and the last mark's time are fields. No stream, and no store of an unchanged reference, for each batch. | 8.0 | 7.3 | Yes |
| Group prefetching: short loops read what a round's next step will need (`Prefetch`). | 7.3 | 6.4 | Yes |
| One verdict on a slice's ID and numbers (`Sequences.Trial`). An arriving slice's row is searched once, not three times. | 7.3 | 7.5 | Yes, as the rule is now written once |
| Each step has its own list of passes, the hot fields of `PartitionTimes` lie together, and a chain's link holds its batch's head. | 6.6 | 7.2 | No |
| A table of sequence rows tries the last row that it found first. | 7.2 | 7.1 | No |

A last run moved each build to the next core twice a second, so that no build had a quieter one.

| Build | µs a message | Against fd4d0370 |
|---|---|---|
| fd4d0370 | 9.6 | 1 |
| With the fixes since then | 10.2 | 1.06 |
| And the first three changes (shipped) | 8.4 | 0.87 |
| And the fourth, without the link's head | 9.0 | 0.94 |

Reading ahead [was tried before](the-replicas-cost-per-batch.md) and removed, to be tried again once this thread was the
limit. It costs one class, and methods in seven others that compute nothing.

**Wrong guesses.** Searching for a row only once gained nothing. The first search pays for the misses, and the later
ones are nearly free. Prefetching less for COMMIT and ATTEST should have been quicker, but the fourth change lost 8% in
both comparisons. Its parts were not measured alone, and the cause was not found. Its code is in c83747ef.

## What was not built

- **Skipping the follow-up** of a partition that this node does not lead. It starts the timer for an unfinished batch, so
  COMMIT and the certificate need it. Leaving it out after ATTEST alone would change the order in which partitions are looked at.
- **Charging quotas once for each bundle.** They take about 2% once the slices are in the cache, and the sums would round differently.
- **Flat partitions.** A batch still has four steps, and each finds a dozen objects cold. Half of those are the batch's own: its
  header, head, hashes, slice and publisher. Reaching 0.4 needs both flat, as arrays by partition and by bundle.

The benchmark runs seven replicas and their hashing on one core, so its caches are colder than those of a thread with a
core to itself. A real node may gain less from prefetching, and that was not measured.
