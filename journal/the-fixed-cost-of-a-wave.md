# The fixed cost of a wave

**Problem.** At 50,000 messages a second a node spent 41 µs on each. The threads `replica`, `votes`, `data-in` and `views` took 21 of those, and the aim was to halve the protocol's part.
The replica took 8.1 µs in a node and 4.2 in `tools/replica-bench`, and nobody knew why.

**Outcome. The aim was missed: the changes below save about 6% of the first three threads.** More than half of what is left is paid for each wave, and not for each message.

## Where it goes

These are ms of CPU a second in one node, from single runs of `peak` on two machines of one kind. The split into two parts is a straight line through two points, so it is rough.

| Thread | At 10,000 a second | At 50,000 | Fixed | One more message |
|---|---|---|---|---|
| `replica` | 237 | 405 | 195 | 4.2 µs |
| `votes` | 241 | 305 | 225 | 1.6 µs |
| `data-in` | 141 | 305 | 100 | 4.1 µs |
| `views` | 13 | 55 | 2 | 1.1 µs |

So the replica's benchmark agrees with the cost of one more message. It lacks most of the fixed part, which is about ten wake-ups for each wave, the system calls that wake other threads, and code that is cold again each time.
The profile is flat. Apart from waking and sleeping, no line has over 2% of that thread. In `votes`, checking signatures was two fifths, and sockets and TLS about as much.

*Wrong guess:* that `views` was busy with views. The workload resends one message in 200. A publisher takes a resend's proof only once a quorum has named the last recovery, so each resend
cost the group a round of signed standings: twelve lone messages, and a wake-up of every replica.

## What was built

The setting changed every 0.7 s on all nodes of one run, so that the rows saw the same machine. It was `peak` at 40,000 a second on an idle machine of 32 cores, and a cell is the median of about 15 windows, in ms a second.
In a run in which the setting did nothing, rows differed by up to 3%. The first row already has the standings on the `votes` thread, which leaves `views` idle. That move was not measured alone.

| | `replica` | `votes` | `data-in` |
|---|---|---|---|
| Control | 384 | 293 | 278 |
| Standings and probes leave with the next message in their lane, and wake no replica (`Piggyback`) | 365 | 272 | 273 |
| And COMMITs go unchecked, and a proposal's credentials are prefetched together | 369 | 251 | 266 |
| And no round of COMMITs at all, which breaks P1 and is only a bound | 351 | 229 | 268 |

At 10,000 a second piggybacking gained nothing that could be measured, and unchecked COMMITs took `votes` from 242 to 214. Prefetching alone took `data-in` from 265 to 258 in another run at 40,000.
That is within the noise and took 35 lines behind the wall, so it was taken out again. Its code is in ebae1e7c7.

**COMMITs without a check.** No lock or certificate holds a COMMIT, so the link's authentication does for the vote. The envelope's counter must still be on the disk before the ATTEST that rests on it (P7).
It is stored unchecked beside the last checked one, and is checked when a survey needs it. [An earlier page](waves.md) had judged that second slot not worth its 0.03 core.

| Other way | Why not |
|---|---|
| One slot, and a bad signature counts as no counter | A liar could erase its seat's counters everywhere. Its successor would then not learn that its empty disk has a past. |
| Each envelope commits to a secret that the next one reveals | It would spare the signing too, but changes a signed format. |

The price is that a liar's COMMIT need not be evidence any more. A fork still takes its signed PREPAREs and ATTESTs.

Three smaller changes have no figure of their own. A surplus envelope is no longer hashed. `SurplusVotes` keeps one flat table. The gauges of publisher IDs, whose count held the replica
for about 10 ms every five seconds, are counted in 25 steps.

## What lost, or was not built

| Idea | Finding |
|---|---|
| Look through a proposal first, to prefetch its publishers ([the patch](prefetching-publishers.patch), for ebae1e7c7) | It lost: `data-in` went from 258 to 265. That was with 1,500 publishers, and all 15,200 may give it more to gain. |
| Not hashing a slice again that comes back in a proposal | Only the home hashes twice, which is one node in seven. By the profile that is 0.15 µs, less a look-up at every node. |
| One statement for a wave and phase | Reading and hashing envelopes was 5% of `votes`, and certificates would change. |
| Shorter proposals | [By estimate](flat-batches.md) 0.3 to 0.5 µs, for a table on each link and an encoding for each peer. |
| Fewer checkpoints at a retention of 40 s | They are about a tenth of the replica's thread at 15,000 a second. At 30 days there are 24 times fewer, so mainly the benchmark would gain. |
| ATTEST at once when all members have prepared | The table's last row bounds it at 1.3 µs. Every way to change a view would have to count prepared batches as well as locks. |
| PREPAREs without a check | A liar could leave an honest replica with a lock that it cannot prove. |
| One catalog for a node | Not done. The store's and the console's are read on other threads and at other heights, so one catalog would have to be immutable. Only serving's shares the replica's thread. |

**What to try next.** A round of votes costs a node about 1 ms however little it carries. Only fewer rounds or fewer wake-ups can change that much.
