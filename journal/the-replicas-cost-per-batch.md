# What a batch costs the replica's thread

**Problem.** At the peak's shape a batch holds about one message, and every node takes every batch through four steps
on one thread. `tools/profile` put that at 14 µs a batch on each node (25,000 messages a second, huge pages on), and at
38 µs without huge pages. The hottest lines were plain field reads. With 6,000 partitions and a few milliseconds between
steps, a partition's state is in no cache when it is needed, so the cost is the number of objects touched.

**What was changed.**

| Before | Now |
|---|---|
| Each of a round's 21 votes went through all its leaves. | A vote for every leaf is one bit (`Tally`). The leaves are visited when a quorum completes: four times. |
| The two slowest votes of each phase came after the round had ended, and were kept as *early* ones, 28,000 at a time. They were most of what survived a collection. | Finished rounds are remembered, and their votes dropped. |
| A hash map of held batches, and two of sequence numbers, for each partition. | Backed batches are found by height. Others (`UnbackedBatches`) exist only after a view change. Sequence numbers are flat rows, changed in place. |
| Each change to a partition went through its whole pipeline, so a deep one cost the square of its depth, just when the node was behind. | Only when a leaf is stuck. |
| A slice was 14 objects and a path one for each hash. Each was walked again for the journal, each peer and each subscriber. | Slices, paths, trees and bundles keep their bytes. |
| Every message from a peer or client woke the thread. | Under load it takes a turn at most once a millisecond. |

In the same kind of profile at 50,000 a second the first round of changes gave 7 µs a batch. These are single runs on a
shared machine. For the rest, `tools/replica-bench` times the replicas alone; the three builds ran side by side:

| Build | µs a message on each node, in two windows after the warm-up |
|---|---|
| Sequence numbers in a hash map | 5.7, 5.5 |
| Flat rows (shipped) | 5.6, 5.3 |
| Flat rows, and reading each round's partitions ahead in a tight loop (ff58799) | 5.0, 4.9 |

**Wrong guesses.** Look-ups of sequence numbers were the top line of the profile, so flat rows should have saved a tenth.
They saved about 3%, which is within the noise: the misses moved to the next reader. They stay because they take 450,000
objects off the heap. Reading ahead did save a tenth of this one thread, under 1% of the machine, for methods in six
classes that compute nothing. It was removed. It is the first thing to try again if one group must take more than about
150,000 messages a second, where this thread is full.

**Not tried.** Splitting a group's partitions over several replica threads. More groups on one machine do the same.
