# Admission by credits

**The problem.** Each serving thread had, for each member, an ordinary window and a bulk one. Three estimators steered them: a rate for each connection, a least delay, and
the mean size of the group's slices. A timer kept them moving, and a client could claim an age for its slices. A closed connection had to go on listening, or its
slices' room never came back. On one core a node the floors alone were seconds of work.

**The design.** One controller for each node, and one law: what may be under way is a floor, plus what was lately certified in one target delay. It holds for a connection with a
tight target, and for a member with a patient one, so no slice has to be classed. The replica's thread gives the credits back, which needs neither the connection nor a timer.
[The control loops](../docs/reference/controls.md#admission) list the rules, and each has a planted bug that its test catches.

| | Before | Now |
|---|---|---|
| Controllers | members times threads, with two windows each | one |
| Durations | 17 | 5 |
| Floors and burst of a node's own apps | 2.25 MiB | 1 MiB, and 256 KiB while a queue stands |
| Gauges | none | 5 |

## Measurements

A *story* is [simulated](../docs/internals/stories.md) and repeats exactly. A *real* run is a single one at the small size, on machines whose speeds differ by a factor of two.

| | Before | Now | Target |
|---|---|---|---|
| Story `one-writer`: the job's worst p99 of a second | 87 ms | 69 ms; 74 and 50 with other seeds | met then: 71, 78 and 62. It has since been [missed](old-controls-and-new.md#tests-that-the-new-design-weakened) |
| Story `resends`: p99 | 57 ms | 53 ms | met: 56 |
| Story `flood`: the others' p99 | 116 ms | 126 ms. Its slices are four times too large | missed: 42 |
| The same at `--thinning 5`, where slices have their true size | not run | 89 ms | missed: 39 |
| Real `flood`: the others' worst p99 | 244 ms | 311 ms, before guesses 3 and 4 below were mended | missed: 50 to 58 |
| Real `one-writer`: the job's p99 in its first second | 232 ms | 191 ms, with the first version | missed |
| Real `retries`: the backlog of a 15 s split is gone after | 18 s | 13 s | |
| Real `storm` on two cores: leader changes in 10 s of overload alone | not run | 0; with the new timers for leaders, about 500 | missed |
| The same: the worst 10 s of the double freeze | not run | 4,300 a second, against 9,200 just before the faults | missed |

**The flood's target is missed.** In the steady state the others' median doubles, from 18 to about 40 ms, by design: the target is 1.5 times the usual delay plus 10 ms. In a trial with 1.25 times
plus 5 ms, the story's flood cost the others 76 ms in place of 78, but the lone job's p99 rose from 85 to 650 ms. On real machines the p99 is made of the first ten seconds, in which
the JVMs compile the path for large slices, and of one slow leader.

**The storm's target is missed, and not at admission.** When two members freeze, the quorum needs the one that came back three seconds earlier, and its processors decide how soon it has caught up. It
also kept to its gentle pace, because the others still advanced in the few partitions that it had. Now it hurries whenever they are no quorum without it. In a shortened story the last message was then through after 27 s in place of 38, but
the first four seconds were the same. On one core, half a real one, old and new carry only hundreds of messages a second from the start. Goodput in an overload follows the size of the slices, which the
client decides: 7,000 to 14,000 messages a second at first, and about 30,000 once the backlog had filled them.

**A paused member's return** still costs unaffected traffic more than 1.5 times in the story. Its slowest slices wait for the busiest node's serving thread while that node also serves history, and not for admission.

## Wrong guesses, in order

1. *That a rate over one target delay would do.* On a slow disk certificates come in clumps, a second apart. Each clump looked like a high rate, and the queue in `OverloadTest` grew to 4 s. The mean now spans two delays.
2. *That any wait should end the burst.* A job then lost it at each pause of a collector. Its p99 in the story was 161 and 381 ms with two seeds of three. The burst now fades only while slices are late.
3. *That a target for the mean delay bounds the queue.* On real machines the others' slowest messages waited for a proposal, for 100 to 380 ms, which we read as the flood's queue gathering at the slowest leader.
   Faster leaders' slices overtook those, so they were written off, and more came. A connection now gets its credits back in order, and a write-off takes 200 ms longer. Only the model in `AdmissionControllerTest` has confirmed this.
4. *That one burst suits a job and a flood.* Seven nodes' bursts add up, and the flood's onset cost the others 145 ms. Fading it quickly gave 78 ms, and made the job miss its target. What tells them apart is the
   node's share of the group's traffic, so the burst now fades by that.

## Judged by argument, and not built

- **Credits for each leader.** A connection's slices go to all leaders, so it would need a queue for each, refiled at every change of leader. A slice that can never be logged would still need a write-off.
- **Plain fair queueing.** Equal shares put an overload's whole backlog on the busiest publishers, which `AdmissionControllerTest` forbids. So a connection's usual rate stayed, as one number.
- **Draining the queue to measure the least delay,** as BBR does. All seven nodes would have to drain together, and one wrong clock would let the queue grow without end.

## A resend

A resend of an acknowledged slice is answered from the log. The store found its block of up to 128 KiB, and decoded and hashed every batch up to the match. Serving then read the block again, and hashed
every batch from the match to the certificate. That was nearly half of the time, and the index's look-ups a third. Now the search skips over slices, and only the one batch is hashed, with the headers after it.

With half a million batches in a warm store, an answer took 231 µs before and takes 131 to 145 now. A first send costs each of seven brokers 35 µs or more, so a resend costs the group less, though its home more. The 1.3 ms that
a full-size run once showed was not reproduced, and the new figure has not been measured on a busy node.

**The test for clumps.** `OverloadTest` stopped catching the planted bug `admission-rate-of-one-clump` after later changes of timing. `AdmissionControllerTest` now has a disk that syncs once a second.
Its credits peak at 0.43 MB and its queue at 0.31 s. With the bug they reach 1.97 MB and 0.84 s.
