# Work moves first

**Problem.** With [the joint view change](the-joint-view-change.md), a frozen member still cost 377 to 467 ms at 25,000 messages a second, and healthy traffic's p99 rose five times.

**The timeline.** A throw-away patch noted each step at one node, each turn over 5 ms, and the slowest message of each kind in every 50 ms. The JVM logged its deoptimizations. On twelve cores, at 5,000 messages a second:

| Milliseconds after the freeze | Missed here | By a quorum | Views entered | Started | Slowest message |
|---|---|---|---|---|---|
| Before | 108 | 130 | 174 | 229 | 276 |

Healthy messages stood still from the ask until the start. Six envelopes of 857 statements came twice, in the lane of the votes. On pinned nodes at 25,000 a second, each node also discarded about 130 compiled methods, rehearsal or not.
Most were on the path of all traffic: a proposal overtakes its view's start, and so brings the first vote ever for only part of a bundle.

## What changed

| Change | Why |
|---|---|
| Under load, only partitions with waiting work move at once, in the turn that finds it. A replica asks for 8 idle ones every 20 ms. | About 280 of 857 had work. The burst now follows the traffic and not the partitions, and a false alarm moves few. |
| The heights that a returning member is told go at such a pace too. | They included every rehearsed partition that was still empty. |
| A tick falls when a member will be missed. | A quorum must agree, so the latest of five ticks counted. |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | The compiler leaves no branch out. Two [earlier](a-frozen-member-in-a-third-of-a-second.md) [trials](old-controls-and-new.md) saw no gain, beside larger costs. |
| `-XDstringConcat=inline` | The first log line about a fault spun classes on the replica's thread. That is a guess from a gap of 17 ms, and was not measured by itself. |
| A publisher heeds a notice with as much in flight as its line has just carried. | The busiest have 64 KiB out within 64 ms, so they ignored the notice and moved last, after 250 ms. |

Pinned nodes on an idle machine of 32 cores, 25,000 messages a second in memory, one member frozen, one run each:

| | Slowest message, ms | Others' p99, and before | Deoptimizations | Messages for a CPU second |
|---|---|---|---|---|
| Before (three earlier runs) | 420, 377, 467 | 174, 131, 173; about 30 | | |
| Work first | 342 | 80; 31 | 134 | 2,311 |
| And no branch left out | 270 | 52; 35 | 13 | 2,288 |

In both runs two more members froze 4 s after the first had woken. It had not caught up, the quorum needed it, and all stood still for 1.3 s.

The first attempt at alternating runs met an overloaded host: its cores waited 470 to 2,100 s in a call, where under 20 is usual.

| In this order | Before | Now | Before | Now |
|---|---|---|---|---|
| The calm p99, ms | 164 | 80 | 329 | 1,851 |
| The slowest message with one frozen, and with two | 1,003; 626 | 481; 382 | 378; 1,064 | 2,088; 7,372 |

A run with 42,000 partitions on that host was behind before its first fault, and 460,000 publishes timed out. No run had a violation.

**On a calm host, the new code had the shorter freezes in every pair.** `pause` ran pinned at 25,000 a second for 44 s. One member froze at 24 s and two at 32 s, each time for 3 s, and all were killed at 40 s.
Only the second pair shows healthy nodes, since [the start cache](a-fast-start.md) slowed those of the other two.

| Before (`89edb0f05`); after (`e8ca02b02`) | With the cache | Without | With the cache |
|---|---|---|---|
| The calm p99, ms | 72; 62 | 27; 32 | 76; 62 |
| The slowest message with one frozen, ms | 386; 375 | 451; 235 | 393; 329 |
| Others' p99 meanwhile, ms | 181; 138 | 196; 74 | 184; 122 |
| The slowest message with two frozen, ms | 6,092; 754 | 478; 260 | 2,236; 649 |
| Resumed after all were killed, s | 8.6; 9.7 | 7.9; 7.2 | 10.8; 8.3 |
| Seconds that the cores waited for the host | 16; 4 | 5; 1 | 3; 1 |

No run had a violation or a failed publish. In the very first, the backlog lasted into the crash, and a message took 13.5 s.

## The other workloads

These are single runs of shortened workloads, with a tenth of the clients. *Pinned* is at 25,000 messages a second. *Crowded* is at 5,000 on twelve shared cores, with `-XX:+AlwaysPreTouch`.

| Workload | Where | Result |
|---|---|---|
| Two frozen | Crowded | 253 ms, and 408 at their return |
| `hiccups` | Crowded | 176, 187, 171 and 116 ms |
| 42,000 partitions | Crowded | 337 ms with one frozen and 284 with two. When the two returned, 2,671 ms and about 14,000 further changes of leader, which is not explained |
| `gray`: a cut, a deaf member, one starved, two | Pinned | 1,081, 888, 1,810 and 1,196 ms before the resend into a detour and with the factor of 25. Then 790, 872, 1,384 and 1,114, on a busy host. During the cut the p99 stays at twice the calm |
| `liars` | Crowded | `equivocate` 1,843 ms, `tamper` 753, `spam` 839. The lies in between found the liars leading nothing |
| `liars`, before these changes | Pinned | `censor` 761 ms, `stale` 880, `spam` 1,245. With a third and fourth liar soon after those, more than f were accused, so none was shunned: `drag` lasted, and `equivocate` cost 6.6 s |
| `slander`, for 50 s | Crowded | 97 partitions moved while the nodes were cold, from a member that five nodes found silent, and went back. Nobody else was replaced |
| `stairs` up to 110,000 a second | Pinned | Before these changes, no leader changed up to 75,000, and one was sentenced at 110,000. With them, on a busy host, none changed, and about 87,000 got through |
| `flood`, before these changes | Pinned | The others' p99 rose from 22 ms to between 70 and 224 |

`relapse`, `storm` and 600 partitions have no result on real processes. Where a false alarm was traced, collector's pauses of 70 to 175 ms were in the log.

Two stories miss their targets with and without these changes: `relapse` with a p99 of 339 ms against 112, and one of `spam`'s seeds, with 119 against 110 here and 114 against 111 before.

## Dead links

A detour began only after a second of silence, and what had been sent into the link waited for the timer. It now begins with the detector's word, and takes those slices along. A member that cannot hear a leader is told of new heights every 20 ms,
which mends [NEW-PROGRESS-11](bugs/bug-new-progress-11.md).

## Controls that went, and that stay

| Control | Outcome |
|---|---|
| Silence as lateness | Gone. A silent leader with nothing waiting is no longer accused within a second, and one node's own measure no longer makes a leader unfit. `Lateness` still asks whether a late leader was heard, since a freeze must bring no sentence. |
| `Shortage`'s factor of 25 | Gone for CPU. The slowest message of the stories `starve`, `starve-two` and `slow-machines` fell from 1,323, 2,087 and 3,071 ms to 799, 1,232 and 1,716. It stays for the store: without it, two tests had nodes step down in a burst that ended by itself. |
| The client's four | They stay, for the [reasons found before](leaving-a-frozen-member.md#controls-that-were-to-go). They were not tried again. |

A node that hears nobody no longer blames a leader: its timeout grows by the silence of the rest of a quorum. `SlowViewsTest` again allows no view change but one renewal, now in every partition.
Its old story of a grace for renewals did not come back. That grace is gone, and a delayed height holds up all votes behind it, so the story became a total silence of 5 s, in which 11 of 37 partitions changed their leader.
