# Slow lines and bare quorums

**Problem.** The stories `relapse` (a p99 of 339 ms against 112) and `spam` (seeds 5 and 8) began to miss. No change for speed was taken back. The commits were not bisected, so which one exposed each weakness is not known.
The figures are simulated, except in the last section. **The four controls for a bare quorum lost on real processes, and were removed.**

## A leader that drags

Its probes wait behind its delayed proposals, so it announces 190 ms of queues. That counted as owning up to strain, and a leader that owns up is accused only where eight partitions are late at once. With seed 1 that was too rare to build a debt.
Seed 2 convicted it within 0.3 s, about when the first probe was found late. But no leader steps down for its links, so the excuse could last for ever.

Queues now excuse a leader for one second, unless f + 1 peers are strained too. Seed 1 sentences it after 1.3 s, and has a p99 of 75 ms. A liar that feigns strain of its disk or CPU is treated as before.

## Two spammers

Once both are ignored, the quorum is *bare*: it needs all five others ([NEW-PROGRESS-9](bugs/bug-new-progress-9.md)). Seed 5 had two pairs of collector's pauses, each 45 ms apart. These are single runs of a short story with five such pairs, in ms.

| | p50 | p99 |
|---|---|---|
| Control | 50 | 120 |
| No `Piggyback`, no gathering of writes, a full share for proposals, or no rests between turns | 49 to 50 | 120 to 121 |
| Smaller bundles, or no admission control | 50 | 124, 130 |
| Only very large turns go to the shards in parts | 50 | 121 |
| Half the interval, and no votes held back (`SendInterval`) | 39 | 116 |
| **That, and parts of five announcements** (`Clumps` follows the usual turn instead) | 39 | 109 |
| The same with a quarter of the interval | 37 | 107 |

That mended seed 5, and **made seed 8 worse:** 253 ms. There the busiest guests meet at one node, whose shard is busy for nine tenths of the time, and more waves take the cores that it needs.
Full credits for a missed member's apps gave 169. Asking the busiest guests to move on (`GuestShedding`) gave 91. It uses the notice of a stopping node, so those clients report `STOPPING`.

Seeds 1 to 13 now have 76 to 94 ms, and each is at least 12 ms under its limit. No other seeds were run.

**Still missed.** The slowest message of `spam` takes 1,559 ms with seed 4 and 1,698 with seed 9, against 1,500. Seed 9 had 1,722 before. The test holds only seed 1 to that target.

## On real processes the four controls lost

`0af86fc7` and `a1612f69` ran in turn, twice each, on pinned nodes of an idle machine of 32 cores, at 25,000 messages a second without the start cache. One member froze at 21 s, two at 29 s, and two spammed from 43 s.
The cores waited 1 s for the host in each run, and 22 s in the last.

| | Without | With | Without | With |
|---|---|---|---|---|
| One frozen: the slowest message, ms | 283 | 295 | 285 | 373 |
| Two frozen: the slowest message, ms | 260 | 261 | 639 | 297 |
| Then a typical second's p50 and p99, ms | 18, 37 | 16, 44 | 18, 48 | 17, 51 |
| A survivor's cores meanwhile | 1.29 | 1.76 | 1.33 | 1.84 |
| Two spammers: the slowest message, ms | 4,162 | 5,865 | 4,227 | 6,455 |

They took over a third more CPU, gained 1 to 2 ms of the median and nothing of the p99, and made a flood cost half as much again. They were measured only together, and the half pace is probably what cost the CPU.
But the p99 was the purpose of all four, so all went, and are kept as [a patch](controls-for-a-bare-quorum.patch). With them went the misleading `STOPPING`. The rule for a leader that drags stays.

The story's target is missed again, as it was before them: seed 8 has a p99 of 128 ms against 117, and seed 11 of 95 against 94. The other eleven meet theirs.
The slowest message now takes 937 to 1,303 ms, so every seed meets that target.
