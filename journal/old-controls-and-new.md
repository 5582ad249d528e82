# The old controls and the new, on real machines

**Problem.** Any trouble cost seconds. The client's detectors, admission and the leaders' timers were therefore rebuilt ([hedging](hedging.md), [credits](credits.md),
[one-measure-of-a-leader](one-measure-of-a-leader.md)), and designed in simulated stories. This page holds what real machines said about them.

**In short.** In the stories most faults now cost about 0.6 s. On real machines at the small size the gain does not show yet: a freeze still costs over 2 s, and the only two runs of `pause` that shared
machines favour the old controls. The likeliest reason is that the slower machines have almost no CPU to spare at this size. The work is not finished, and nothing has run at the full size.

**Method.** Seven nodes on machines of 4 cores, three more for the clients, and `--scale 0.1 --client-scale 0.1 --share-verification`: 25,000 messages a second in 6,000 partitions, all in one group.
`storm` and `hot-partition` ran at scale 1, and `one-writer` at scale 1 with a tenth of the clients. The machines differ by a factor of two in speed: the same work took 0.7 cores on one and 1.6 on another. Their network is a tunnel that takes about one of the four cores, and a node's threads wait for a core about as long as they run.
So single runs on different machines say little. No run had a violation. Only `storm` on one core had failed publishes or undelivered messages.

## Old and new in turn, on the same machines

*Old* is `4015d1db`, and *new* is `69690400`. Times are in milliseconds.

| Workload | Figure | Old | New |
|---|---|---|---|
| `peak` | p99 | 175, 220, 868 | 211, 218, 221 |
| | p50 | 59, 53, 73 | 62, 70, 77 |
| | Longest message | 516, 2,007, 4,145 | 672, 586, 782 |
| | Messages for each second of the brokers' CPU | 2,012, 2,083, 2,010 | 2,009, 2,003, 1,981 |
| | Leader changes | none | none |
| `hot-partition` | p99 | 231, 938, 6,128 | 11,993, 1,679, 1,081 |
| `pause`, one pair | Longest message with one frozen; with two | 1,425; 1,843 | 2,146; 6,717 |

So the peak has a higher median and a shorter tail than before. A second run of the new `pause`, on other machines, gave 2,490 and 2,245, and the first run of the old one, on others again, 2,998 and 1,933.

## The other workloads

These are single runs, on different machines, of versions on the way. They show where the work stands, and are no comparison.

| Workload | Target | Before | Latest | At |
|---|---|---|---|---|
| `hiccups` | No message over 0.6 s | 2.7 s | 1.2 s | `488f2e47` |
| `liars` | No message over 1.5 s | 8.8 s | 5.2 s | `50a8ada5` |
| `gray` | No message over 1 s | 11.8 s | 7.1 s | `50a8ada5` |
| `relapse` | No message over 1.5 s | 3.4 s | not run | |
| `retries` | Resumes in 2 s | 8.6 s | 6.9 s | `bf5ce48e`, admission alone |
| `blackout` | Resumes in 2 s after the split, and in 4 s after the start | 3.3 s; 25 s | 7.6 s; 19 s | `b38e21e7`, hedging alone |
| `flood` | The others within 2 times | 8.4 times | 12.5 times | `bf5ce48e` |
| `one-writer` | The others within 2 times | 3.0 times | 3.1 times | `01765bbc` |
| `mass-return` | Back in 60 s | 43 s | 30 s, and 26 s with a liar and a rebuild | `9714cfce` |
| `catch-up` | Back in 60 s | 91 s, with too few machines for the clients | not run | |
| `storm`, two cores | 70% of the goodput | not run | 4,300 of about 24,000 a second in the double freeze | `37a9f526` with `6d020473` |
| `storm`, one core | The same | Never keeps up, from the first second. Nor does `8f196f6d` | Still does not | `01765bbc` |

## Where the seconds go

- **The replica's thread has no headroom on the slower machines.** Without any fault, one node's inbox grows to 1 to 1.5 s for several seconds. These spells begin with [the archive pass](a-replica-that-is-behind.md), which now rests.
  In turn on the same machines, the worst 5 s of the ramp had a p99 of 326 and 2,884 ms with the rest, and 4,620 and 5,177 without.
- **The peak has become dearer since `8f196f6d`.** In four runs on these machines that commit had a p50 of 41 to 49 ms and carried 2,320 to 2,500 messages for each CPU second. `752254ab`, on the same machines, had 56 and 70 ms, and 2,160 and 2,220.
  On slower machines `8f196f6d` had 62 ms and 1,990, and `ab798244` had 85 and 119 ms, and 1,870 and 1,830.
- **A first failover takes every node from about 1.4 to 2.3 cores** for two seconds, which [an earlier study](the-first-failover.md) traced to compiling.
- **After a failover, and during a cut, slices wait 1 to 3 s for admission**, at times while the replicas' inboxes are short. By the law of the credits, a path that is slower than the target lowers the rate whether or not there is a queue. That is the leading guess, and the one trial below did not bear it out.
- **A distant member that misses a second of one busy partition can stay behind.** It fetches 1 MiB in each round trip, which is less than the partition's 40 MB a second, and still calls itself current. Its publishers then get acknowledgements only as fast as it fetches.
  The counters of the 12 s run of `hot-partition` show this, and the old code has the same sizes. It is not the whole cause: see the last trial below.

## What was tried and did not help

| Trial | Result |
|---|---|
| Stepping down after 0.4 s of shortage | Three nodes stepped down in a peak without faults, and each move cost everyone seconds: 5,133 leader changes, and a p99 of 7 s in the ramp. A shortage must now last longer the less headroom the others have. |
| A member's target of 600 ms above a connection's, in place of 200 | `pause` gave 5,407 and 4,588 ms with one frozen, against 2,490 on the same machines. With two it gave 2,703 and 2,032, against 2,245. |
| A higher priority for the replica's, the disk's and the votes' threads | p99 189 and 383 ms, against 590 and 2,343. With only the first two threads raised, three pairs showed no clear gain. It needs a privilege, and does not ship. |
| Compiling without uncommon traps | The first failover's longest message took 2,441 and 4,325 ms, against 1,884 and 4,391. |
| Touching the heap at the start | The spells in the ramp stayed. |
| A range of 8 MiB for a query that names one partition | In a story with 25 ms links and a cut of 0.9 s, the worst delay fell from 3,344 to 611 ms. But `hot-partition` then had a p99 of 10.1, 12.3 and 7.1 s, in three runs in a row on the machines above. It was not kept. |

## The code

The rebuild was meant to remove code, and has not. Shipped code grew from 72,198 lines to 73,509, of which about 600 time the stages and about 400 mend wrong answers. Consensus grew by 720 lines and the client by 350, and serving shrank by 300.
[Durations](../docs/reference/durations.md) number 99, and not 50. Each review by an attacker added rules again.

## Tests that the new design weakened

These held a behaviour that was given up on purpose, and their old forms fail now.

- `OverloadTest` allowed no resend in an overload, and now allows six hedges for each publisher. `ChangingMemberTest` allowed one connection in the first 1.9 s of a stuck leader, and now three.
- `SlowViewsTest` allowed no accusation of a leader that is late with its renewals, and now allows it of that leader alone.
- Three tests went with their mechanisms and have no equal: that pauses which end well earn longer ones, that a node which lags less than the others' clients wait keeps its own, and the throttle on history.
- The story `one-writer` met the job's own target for a while, and now misses it by under a millisecond, because the job waits 42 ms for credits as it starts. `StoriesTest` holds its other targets only.
  A larger burst, or a shorter memory for a connection's rate, meets it. The first makes the story `spam` miss, and the second fails two tests of floods.
  `spam` itself passes by chance: three nearly equal builds gave 108, 89 and 110 ms against a bound of 97.

## The seeds

Of 20,000 seeds at `18592589`, 19,997 pass. Seed 16926 was [a mistake of the audit](simulating-the-exchange.md#where-the-checks-were-wrong). Two are open, and have not been traced: in 6822 an honest member accuses another, and in 7935 a store keeps 8% more
than it should. Earlier commits failed in the same two ways (seeds 4037 and 4260 at `0a9465c8`, and 436 at `c0d60a28`), and a later commit deals other histories, so those pass now without having been mended.
