# One measure of a leader

**Problem.** Leaders were judged by four kinds of accusation, three thresholds for silence, a stall rule, a grace and a limiter, and work was timed in three places. Each had been added to mend
one run, and each review found a new halt among them. They were also slow: a censor cost 1.6 s, a leader could hold each of one member's messages for 1.3 s, and a starved node took 4.5 s to step down.

The loops that replace them are in [controls.md](../docs/reference/controls.md#leaders), and the timer in [tuning.md](../docs/reference/tuning.md#timeouts).

| Before | Now |
|---|---|
| Silent for 1 s, for 0.6 s while a quorum is heard, or for 0.25 s if busy; slow for three seconds; timed out of eight partitions | Late: it has owed a certificate or a heartbeat for longer than the others, and the excess adds up |
| Heartbeats that thin out, and rules for when they may not | One every 100 ms. An idle group sends about twice as many as before |
| Rules for a replica's own pauses, and a limiter for showing slices | Nothing. What f + 1 leaders reach is the standard, so at most f can be late, and a pause of one's own makes all late alike |
| Timers for slices, for batches and for checkpoints, each with its own excuses | One for each partition. It runs whether or not the node has stepped down |
| A timeout from the median's worst, eight times the mean, a stall, syncs and round trips | The greater of what round trips and strain add up to, and twice what leaders have taken |
| Everything back after 15 s, in the order of IDs | The quietest partition, then twice as many, and more slowly after each relapse |
| 52 durations in consensus, in about 20 files | 21 in `Timings`, multiples of those, and 8 elsewhere |

**It is not less code.** The first change added about 300 shipped lines net, and the table and the later fixes about 200 more. The old rules were many but short.

## Figures

[Stories](../docs/internals/stories.md), one seed each, before and after this change alone. The first figure is the longest delay, and the second the p99 of the worst window that the target covers. The calm p99 is 66 ms.

| Story | Before, ms | After, ms |
|---|---|---|
| `censor` | 1,613; 69 | 587; 75 |
| `single-out` | 775, for as long as the lie lasts | The leader is deposed after 0.5 s. 561 remain for those who read from the liar |
| `hiccups` | 773; 134 | 629; 76 |
| `starve` | 1,801; 131 | 913 to 1,143; 93 to 229, in two versions |
| `starve-two` | 3,456; 738 | 1,580 to 3,450; 158 to 203 |

On real machines of four cores, at the small size, a frozen member was found late after 260 to 530 ms, with allowances of 115 to 420. In one run of `hiccups` the longest delays were 819, 913, 606 and 1,352 ms, against
745, 2,703, 1,106 and 922 in a run before. Those machines have little headroom and differ from run to run, so one run shows little. **The target of 0.6 s is not met there.**

With the later rule for stepping down and the client's hedging, two more runs had no leader change in the 40 s before their first fault, though both had a p99 of over 1 s in the ramp. `hiccups` then took 1,237, 827, 500 and 827 ms at worst,
and unaffected traffic 1.2, 5.5, 0.9 and 2.1 times its calm p99. A process's first long freeze, in the other run, took 2,523 ms and 4.9 times. Its return took 0.9 times.

## Wrong guesses

- *A node should step down within a few hundred milliseconds.* We built that, and it made the plain peak worse: 5,133 leader changes with no fault, which were three step-downs and their returns. Nodes fall 0.4 to 1.5 s behind for a few seconds
  now and then, and recover by themselves. Moving their clients and 857 partitions took the others from 1.4 to 2.3 cores, and cost everyone 2 to 7 s. Now a shortage must last longer the more strained the peers are. So on such machines a starved node
  steps down after seconds, and until then it is left to the measure of leaders and to the clients' hedging.
- *A slice's age says all about its leader.* One random seed in a hundred then had an honest member accuse another. Liars got a batch stuck, or had the leader drop a good slice with a bad one, or used up its window. So the leader is
  reminded once, a renewal restarts the measure, and a delay that may not be the leader's counts only in eight partitions at once. A leader that is held up says so. That spares it the accusation and costs it the partition, so a liar gains nothing by it.
- *The grace after a restart can go.* A first period that decays did not let renewals take 5 s. It stays, but only for each partition's first work, so it no longer blinds the measure.
- *One number can serve for the timeout and for repeats.* A period that remembers trouble held up planned changes, and a rolling restart took 5 s for one node.
- *A short memory will do for the timeout.* When a backlog drains, round trips fall faster than old work is finished. 2,709 view changes were made where 2,100 were due.
- *The peak of recent syncs, and the node's own strain, predict a slice's delay.* On real machines that came to three times what slices took, and made a freeze slower to notice.
- *A replica that missed a view change can wait a moment before it asks for the start.* In a rolling restart its vote is needed, and one message took 280 ms. That replica had entered the view before its restart. One that is still in an earlier view waited too, and `MissedViewTest`
  sets that case up directly. The first proposal of a later view draws the question, once for each proposer and view entered. One question for each partition would not do, since a liar could use it up.

## The proof of progress

Writing it down showed a hole that the old rules had too. An accusation could end any view at once. Two liars and one honest replica that had found the other leaders late could therefore shun whoever led, for ever. Now the measure
does not count in a partition once more than f leaders in a row have been left (`accusationsThatFollowTheLeadCannotKeepASliceOut`). The proof no longer mentions it.

We had suspected that liars could restart a node's timers by making it briefly not current. The old code did restart them. Now stepping down touches no timer (`nodesThatHaveSteppedDownStillTimeTheirLeaders`).

## What is left

- A leader that keeps its proposals from two replicas and withholds its own votes, in fewer than eight partitions at a time, is caught only by the timer, after 1 s.
- A publisher's slice is timed from its predecessor's certificate. A leader whose only traffic is a few steady pipelines can delay them all unnoticed, by less than a timeout.
- A node whose clients' thread alone is short of CPU does not step down.
- A process's first failover still runs cold code ([the first failover](the-first-failover.md)). Nothing rehearses it.
- An honest member can still be accused. Of 8,000 random seeds five found that, and three of those had a cause that is now mended. In one of the others a leader's store was full for over 0.6 s, so that it was truly late in eight partitions.
  In the last, a home's relays had not reached the leader for 0.2 s, and we have not found why.
