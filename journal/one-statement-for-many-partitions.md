# One statement for many partitions

**The question.** A frozen leader's partitions change their views one by one, though many share an envelope. Those with waiting work go at once, and the idle ones at 400 a second.
One statement could move them all. What part of the slowest delivery would that save?

**The answer.** About 10 to 22 ms of the replica's thread, out of 300 to 450, whether there are 6,000 partitions or 42,000. It would also spare two rounds of votes to a message that finds its partition not yet moved.
That does not pay for a second kind of view in the safety core, so it is designed and modelled here, and **not built**.

## What the view change costs today

A probe timed, on each surviving node's replica thread, all asks and lock heights that it made or took, and all starts of views ([the patch](overload-and-freezes-probes.patch)). It also counted the starts in every 20 ms after the leader was given up.
Each row is one run, and the mean of the survivors. Times are in ms. The calm machine has 32 cores, and the lane 16 that all processes share, at 10,000 messages a second.

| Run | Frozen | Given up after | Views started in the next 100 ms | That work, in those 100 ms | The slowest delivery |
|---|---|---|---|---|---|
| `pause-long` on the calm machine, 17,200 clients | one | 116 to 121 | 378 | 14 | 299 |
| | two | 106 to 111 | 463 | 22 | 399 |
| The same again | one | 102 to 116 | 436 | 12 | 344 |
| | two | 118 to 121 | 633 | 13 | 449 |
| `pause-few-clients` on the lane, 5,400 clients | one | 120 to 152 | 299 | 11 | 285 |
| | two | 101 to 102 | 481 | 17 | 297 |
| `many-hour` on the lane, 42,000 partitions | one | 126 to 136 | 389 | 12 | 324 |
| | two | 104 to 106 | 545 | 11 | 276 |
| `wan` on the lane | one | 350 to 500 | 34 | 14 | 938 |
| | two | 328 to 352 | 0 | 10 | 979 |

The probe leaves out the hashing of the statements and their journal records, which other threads do. An [earlier count](the-joint-view-change.md) put hashing at a fifth of the whole.

- **The work follows the traffic, and not the partitions.** Seven times as many partitions cost no more, since only those with waiting slices move at once.
- **The rounds stay.** Most working partitions had started 40 to 100 ms after the leader was given up, and 160 to 240 ms after between sites. That is the round of asks and the round of heights, each with its sync and its wait for a wave. One statement needs both too.
- **Latecomers would gain.** A publisher whose home froze too resends 30 to 200 ms after that. If its slice is for an idle partition of the frozen leader, it waits for two more rounds, or 40 to 100 ms.
  In the fourth row about 200 views started in such a second burst. It is the one case in which the slowest delivery could gain more than 20 ms, and that is an estimate. With all of it, 449 would still not be 300.
- **The idle partitions** cost about 1 ms in every 20 for some seconds, which is their [fixed share](fixed-shares-for-recovery.md). One statement would end that, and `JointChanges` with it.

## The design

Partitions with the same order of leaders form an **order**, and seven members have 84. Each order has a **floor**, which is a least view. A partition's view is the higher of its own and the floor, so nothing is touched when the floor rises.

| Step | Rule | What goes wrong otherwise, as a flag of the model |
|---|---|---|
| Ask | `AskAll(order, w)` supports all views up to w in every partition of the order. It is limited to 2n views above the floor. | |
| | A peer that notes a nonce counts it as an ask in that partition. | `BUG_ECHO_BELOW_THE_ORDERS_ASK`: a node with a lost disk rejoins in a view that it had left |
| Leave | On q of those, a replica stores the new floor and syncs. | `BUG_FLOOR_NOT_STORED` |
| | Every vote and proposal first takes up the floor. That is one comparison on the hot path. | `BUG_FLOOR_NOT_APPLIED` |
| Say so | `LeftAll(order, w, list)` goes in the lane of the heartbeats. It says that in each partition that is not listed, the sender's lock is no higher than the height that it has announced. | |
| | It lists each partition whose lock is higher than that. Those get today's `LockHeight`. | `BUG_LOCK_NOT_LISTED` |
| | It lists each in which it may state no height: after a lost disk, before a rekey checkpoint, or without a recovery's base. | `BUG_SILENCE_NOT_LISTED` |
| Derive | At a partition's next use, a replica takes the height from its table of that peer's heights. It must have had every heartbeat since a full one of that start. | `BUG_GAP_IGNORED` |
| | It drops the statement once any of that peer's heights falls, as after a recovery or a lost disk. | `BUG_STATEMENT_OUTLIVES_A_FALL` |
| | It drops the table when the peer's key changes. | `BUG_HEIGHTS_OUTLIVE_THEIR_KEY`: thieves lower a height, and the new key's statement vouches for it |

The rule for starting from the head, and its proof, stay as they are. The last two rules were not in the first sketch. They come from deriving late, when the table is no longer the one that the sender meant.

## The model

[orders.pml](../testing/model/orders.pml) checks the design as an abbreviation: whatever a replica derives for one partition must be as true as the statement that it stands for. Safety then follows from the other models.

| Search | What it has | Result |
|---|---|---|
| `floors` | Four seats with a liar, four views, asks for the order and for the partition, and two lost disks | No replica votes in a view that it has left, or rejoins in one. 2.6 million states |
| `derived-heights` | A speaker and a listener, two heights, four messages of which any may be lost, a restart, a lost disk, a new key with thieves, and a recovery, in any order | No derived height is below the speaker's lock. 3.3 million states |

Each of the eight flags above breaks one of these. The two halves are not searched together, and the step from them to one log is an argument on paper.

**Not modelled, and needed before it is built.**

- *Partitions that are placed later.* A node that loses its disk forgets its floor, and a partition that is placed after its rejoining is not treated as forgotten. So each ask and statement must name a governance height, and cover only what is placed by then.
- *A new seat,* which changes the orders themselves.
- *Handing back.* Partitions return to their first leader one by one, by planned asks, so their views drift above the floor. The next `AskAll` must then name a view above most of them, which the limit on asks may forbid.
- *A lost heartbeat* makes a peer's statement useless until its next full one, so today's way must stay as the fallback. The design therefore deletes less than it adds.

## When to come back to this

If the latecomers' two rounds are what keeps a freeze above its target. A cheaper cure for them is to let `JointChanges` take the busiest idle partitions first. That was not tried.
