# Kafka's offsets jump at a recovery

**Problem.** A recovery with a loss gives the lost offsets to new records. A Kafka consumer keeps only a number, so one that had read up to 10 went on at 10, and skipped the new records 5 to 9
([NEW-GATEWAY-1](bugs/bug-new-gateway-1.md), [CONN-1001](bugs/bug-conn-1001.md)). Leader epochs saved Java's client and recent releases of librdkafka. For the others, about 540 lines guessed which log an offset was of, from what had been served and on which connection. Each guess had bred a bug.

**Decision.** Kafka's clients get `mark << 48 | offset`. The mark is the last recovery before the record's batch was logged, or 0 if that batch is from before level 4. To a client it is a log with gaps, and a fetch means what it does in a compacted topic: the first record at or after this offset.
So the lost offset 10 leads to the first record with the mark 1, with no special case. The log, its receipts and P2 are unchanged.

## What it gains

Five running consumers had read ten records, a recovery lost five of them, and 12 new ones followed. These are single runs on four members.

| New records received | kafka-python | aiokafka | kcat | librdkafka 2.3 | kafkajs | After a commit without an epoch |
|---|---|---|---|---|---|---|
| Leader epochs and guesses | 7 | 7 | 7 | 12 | 12 | 7 |
| Offsets that jump | 12 | 12 | 12 | 12 | 12 | 12 |

It also ends a rebalance after every recovery, the refusal of a commit after one that lost nothing, and the wait for a quorum before some consumers got their offsets.

## Options

**Where the jumps begin.** An exchange may have had recoveries before this release, and its clients hold bare offsets from after those.

| Option | Verdict |
|---|---|
| Count every recovery | Each running consumer of such an exchange would go back to its first recovery, or be out of range. |
| Count from the first recovery after the vote for level 4 | That was the plan, but no fact says which that is. The governance log holds a recovery only if somebody records it, and a recovery can lose the vote. The numbers would then change under running consumers. |
| A new field in the recovery's signed bases | It is a fact, but changes what the authorities sign. And the planner of a group that has been idle since the vote sees no batch of level 4. |
| **Go by the level of each record's own batch** | Chosen. It is in the certified header, outlasts any trimming, and needs no stored state. An exchange with an earlier recovery jumps once at the vote. |

**Where to translate.** A [prototype](a-table-of-jumps-at-the-edge.patch) rewrote each request and answer at the connection's edge, by a table of what each recovery had kept, with 40 bits. It gave the second row above too.
But an answer could be made under one recovery and numbered under the next, and the table took a search for every recovery that there had ever been. With levels, it would also never be complete in a partition that has no batch of level 4 yet.
So a record or a receipt is numbered by its own batch, where it is at hand. 40 bits would last 51 days at 250,000 records a second, and 48 last 35 years.

| After a recovery at level 4 | Batches read |
|---|---|
| A record, or an acknowledgement | None |
| A commit with a mark, or its return to a consumer | None, and none of the partition's nodes is asked |
| The log's end | None, or one if the log ends in a checkpoint |
| A consumer's first fetch | One, or a binary search if its offset is lost |

Before any recovery none of these reads a batch.

**Leader epochs.** A constant 0 would keep a running franz-go following failovers, since it ignores an epoch that falls. But Java's client ignores that fall too if it has seen a 1, and with any epoch both check their position at each failover, which would need a quorum (P5). So there are none.

## Wrong guesses

- **That a batch's header names its recovery.** It names no view. A certificate does, and a recovery certifies its base again, so one record can come with two. The mark is therefore worked out from the signed bases, by the batch's height.
- **That a second recovery descends from the first in every partition.** An idle partition's base keeps its old view, so the second seems to pass over the first. The first form refused every consumer whose mark was passed over. The story `aSecondRecoveryMayLoseAllThatFollowedTheFirst` showed that at once. It now compares the two bases.
- **That an answer about the last recovery is good for two seconds.** In 7 of the first 30 seeds a connected consumer got `CORRUPT_MESSAGE`, because its subscriber had seen the loss before that answer had aged. A divergence now asks anew.

## What it costs, and what is left

- Kafka's tools subtract offsets, and show a lag of 2^48 until a group has passed the jump. Spark's `maxOffsetsPerTrigger` would step through the gap. That is by reading.
- A recovery that restores backups from before an earlier one can bring back records whose offsets lie below a consumer's. Clients drop those, so such a consumer is refused aloud, also where that cannot be ruled out.
- Until the vote, a loss is as dangerous to Java's consumers as it was to the others, since the epochs are gone. The guide has always said to restart consumers then.
- A committed offset with the mark 0 does not say which of the recoveries before level 4 it is of. The gateway looks that up at the commit. If the partition's nodes are down it keeps the group's earlier answer, which can only send the group back.

## The simulator

The gateway's simulator ran no recovery before this, and had no planted bug. `LossSimulation` now restores backups up to three times in each seed.
Of the first four bugs that were planted, the twelve usual seeds missed one: a claim that never lapses. It is not kept, and that hole in the seeds remains.
Of six that were planted for the new rules, one got through at first: a fetch that waits at a lost offset. Its subscriber pins the head as it starts, and so notices the loss by itself. The rule is needed only if no member has answered that subscriber yet, and a story now brings that about.
