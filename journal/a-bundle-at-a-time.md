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

## Options that were not built

| Option | Why not |
|---|---|
| COMMIT and ATTEST as bit operations on the round, with partitions' locks worked out when they are read | Every transition of a partition would have to withdraw its bits first, and one that forgot would vote in a view that it has left. What it could still gain is the 0.3 µs that both phases now take together, half of which is paid for each bundle. |
| All partitions' hot fields in one array of longs | `Partition` is read in three lines either way. Its transitions are what an auditor reads, and they would become arithmetic. |
| A least view for each order of leaders, a set of uncertified locks, and a rule to prepare only what extends the last commit | They were meant for a joint view change, whose final design needs none of them. |

**What failed.** The first version of the rows lost a publisher's certified state if a checkpoint freed the row's memory while the batch that began it and a checkpoint that removed it were both still under way.
Forty seeds and the replica's 583 tests passed with that. `CertifiedRowsTest`, which compares the rows with two plain tables, found it at once.
