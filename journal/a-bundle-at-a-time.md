# A bundle at a time

**Problem.** The replica's thread took 10.6 µs a message on real nodes at 50,000 a second, and votes waited behind its turns. [Prefetching](the-replicas-cache-misses.md) had gained a tenth.
There are 0.9 batches a message, and each had four steps. Every step went through one function for all phases, found about a dozen objects cold, and was followed by a look at the partition for any other work.

**What was built.** There is still one path, and each rule is checked on the partition at the moment of the vote.

| Change | What a batch is spared |
|---|---|
| A round goes through one phase at a time, in a loop of its own, and its counts rule the other phases out. | COMMIT and ATTEST read the slot, the `Partition` and one line of the `Chain`. They no longer touch the batch, its hash, the timers or the backlog. |
| A partition is looked at again only if something waits there. | Three or four follow-ups. |
| A round's partitions are timed only once it is 60 ms old, and the timed ones are a bit set. | Entering and leaving the list of timers. |
| A sequence row names the batch that last moved it. | The search for the row at the certificate, unless the publisher is new or has a second batch under way. |
| The search for a row begins where the hash of its name points. | About half of the rows that it read. |
| The certified head is eight numbers in the `Chain`. The lists of slots, backed batches and waiting slices exist only while they hold something. | Five cold objects, and most stores of a young object into an old one, each of which costs G1 a fence. |
| One journal record for a bundle and phase, and one charge for a bundle and member. | Three records, and two token buckets. |
| A publisher's queue holds its first slice in a field, and the lists of waiting slices run through the queues. | A tree map, a boxed number and an identity hash. |

`Prefetch` stays, with one plain loop for each reference, and covers every slice of a batch, arriving slices and checkpoints. It changes nothing, so it now lies outside the wall.

## Measurements

`tools/replica-bench` at 50,000 messages a second, in µs of the thread's CPU a message. The builds of a row ran side by side, once, on a machine that was full. Each figure is the mean of the last two windows, and only those in one row compare.

| Change | Before | After |
|---|---|---|
| [Flat batches](flat-batches.md), while this code still asked for their headers as objects | 8.6 | 9.9 |
| On top of that, the table above. Its rows were not measured alone. | 9.9 | 5.4 |
| Prefetching every slice, waiting slices, and what a checkpoint hashes | 6.2 | 6.0 |
| A partition's line of publishers runs through its queues, and low partition IDs are found in an array | 6.0 | 5.8 |
| The last two together, with waves | 4.6 | 4.2 |
| All of these and waves, against the code before any | 9.6 | 4.2 |
| The same with a retention of 30 days, which it was not tuned on | 8.3 | 3.6 |
| The same with all messages in 15 partitions | 3.0 | 1.4 |
| The JVM's default limits on inlining, in place of ours. It was not taken up, as the two windows disagreed by as much. | 6.4 | 5.9 |

**The aim of 3.5 was missed in this benchmark,** whose seven replicas and their hashing share one core's cache.
Before waves, and out of 6.2: 2.1 went to certifying, 1.5 to preparing, 1.0 to proposing, timers and follow-ups, 0.6 to taking slices in, 0.5 to COMMIT and ATTEST, and the rest to each bundle's votes.
About a third of it is prefetching, which is the wait for memory. The largest single item is the hash that a batch adds to its partition's history, at 0.25 with its misses.

**On real nodes the gain is far smaller.** On an idle machine of 32 cores, at 50,000 a second, the thread took 8.1 µs a message, with waves and all other changes of that time. The 10.6 came from a profile on another machine, so the two compare only roughly.
The benchmark leaves out the hand-off to serving, the tracer, status reports, signed standings, and waking this thread and others. It also decodes batches on the core that reads them. How the 4 µs divide among those was not measured:
the one profile that was taken, at 17,500 a second on 12 cores, fell seconds behind and shows nothing. That profile, on an idle machine, is the next step.

Whether a slice can be logged is now said by `Partitions.mayLog`, for its rights and its signature, and by `Sequences.Trial`, for its turn. Homes, leaders, voters and the timers call both.
The replica, serving, the store and the console still keep a catalog each.

## Options that were not built

| Option | Why not |
|---|---|
| COMMIT and ATTEST as bit operations on the round, with partitions' locks worked out when they are read | Every transition of a partition would have to withdraw its bits first, and one that forgot would vote in a view that it has left. What it could still gain is part of the 0.5 µs that both phases now take together. |
| All partitions' hot fields in one array of longs | `Partition` is read in three lines either way. Its transitions are what an auditor reads, and they would become arithmetic. |
| A least view for each order of leaders, a set of uncertified locks, and a rule to prepare only what extends the last commit | They were meant for a joint view change, whose final design needs none of them. |

**What failed.** The first version of the rows lost a publisher's certified state if a checkpoint freed the row's memory while the batch that began it and a checkpoint that removed it were both still under way.
Forty seeds and the replica's 583 tests passed with that. `CertifiedRowsTest`, which compares the rows with two plain tables, found it at once.
