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
