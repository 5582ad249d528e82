# Leader changes that do not feed themselves

**Problem.** Every wait for a view had a ceiling, and a replica started any number of view changes at once. On slow nodes with thousands of busy
partitions, each view was given up before it started. `SlowViewsTest` shows it on simulated time: after a power cut, nodes that need 0.4 ms for a statement
had acknowledged none of 2,100 messages after 42 s, and sent 20,000 complaints a second. The rules are now in [tuning.md](../docs/reference/tuning.md#timeouts).

## What was tried, on that story

| Design | Outcome |
|---|---|
| Timeouts without a ceiling, 64 changes to each leader at a time, and growing gaps between repeats | 296 of 2,100 in 120 s. Turns and repeats went by the clock, so the replicas still said more than they could hear. |
| Also: no wait is shorter than three round trips of the heartbeats | All in about 19 s, with one view change for each partition. |
| That, with 256 at a time | 24 s |
| That, with no bound (on later code) | Over the story's limits |

We had guessed that the bound would be the cure. It is not enough, because nothing in it tells a replica that its peers are behind. Heartbeats queue with
the votes, so their round trip does, even while nothing is certified. The bound is 128, so that a failed member's 857 partitions move in two rounds.

**The timeout grows by adding, not by doubling.** With doubling, the wait after an outage is a fixed share of the outage, which after a day of wrong clocks is
hours. The round trip already follows real slowness, so this is only the last resort, and may be slow to grow.

## On real processes

`workloads/storm.yaml` at scale 0.5 with `--share-verification`, with the seven nodes and all clients on one virtual machine of 4 cores, and 1,500 MB of heap for a node.
The aims are half of the earlier 1,000 a second in every 30 s of the overload, and a backlog that is gone 60 s after the restart.

| Code | Worst 30 s of the overload, a second | Backlog gone after, on machines A to E |
|---|---|---|
| Before (8f196f6) | 2,641 and 7,390 | A: 62 s (765 MB of heap), B: 55 s |
| The same, run right after the last row | 5,155 to 6,779 on A, C and D | A: 78 s, B: over 105 s, C: 73 s, D: 75 s. E collapsed: 600 messages in 105 s |
| The bound and the timeouts alone | 3,283 | B: 70 s |
| With round trips, and no grace after a restart | 3,846 to 4,185 | A: 55 s, C: 66 s, D: 49 s |
| With a grace that followed a replica's own renewals | 4,317 to 4,658 | A: 62 s, B: 86 s, C: 57 s, D: 61 s |
| Now | 2,573 to 7,839 | A: 61 s, B: 95 s, C: 48 s, D: 69 s, E: 97 s |

No run in the table that was checked had a violation or a failed message. The old code's last runs on B and E were stopped before their check. One run in the fourth row and two in the fifth had 765 MB of heap. **The first aim is met, and the second is met in one run of five.** These machines differ, and vary: one build in
between took 39 s on C and about 68 s on A. So the table does not show that any one change shortens the recovery. The nodes need 15 to 25 s to start, and a third of all CPU time then goes to
the JIT compiler. About 2,000 partitions still change leader some 20 s after the nodes are current, for the reason given [below](#where-the-time-after-a-restart-goes).

Run back to back, the new code was ahead on all five machines. On 3 cores and on 2 the old code collapsed in the overload, and so did the new code until the clients were mended:

- **A client that was short of CPU took its members for frozen**, and spent the rest on handshakes. Each then held four or five sockets, so the load process ran out of its 20,000 files and died.
  A client now waits sixteen times its own lateness before it moves. The process then peaked near 9,000 files, and the worst 30 s had 4,759 a second on 3 cores and 851 on 2. On 3 cores the backlog was gone 83 s after the restart, and on 2 it
  never was. Trying one member at a time did not help, and was taken out. The load process also outlives a lack of files now, and reports it.
- **At scale 1** a machine of 16 GB is too small. With 765 MB a node of the old code ran out of heap. With 1,500 MB the old code came through once, and in the one run of the new code the machine ran out of memory.

Also tried and dropped: a lower priority for the compiler's threads (slower), and accusing nobody while more than f leaders are late (honest members were accused all the same).

## Where the time after a restart goes

**The second aim is still not met, and the changes below did not shorten the recovery.** They removed one wave of needless leader changes. What is left is mostly a lack of CPU.

We logged the reason for each ask, and profiled a shorter workload: the same 1,000 messages a second, no overload, and a power cut at 45 s. In the first 40 s after the restart, the nodes'
129 s of CPU went to the JIT compilers (45 s, over two thirds of it the optimizing one), starting (21 s, of which replaying the journal took about 6), clients' handshakes and signature checks (14 s) and the replicas' threads (12 s).
The nodes were current after about 15 s, and then took 20 s to renew their views. We did not measure the clients' back-off, and no count of ours would have shown a lock sent by `AbandonedBatches`.

- **The leader changes 20 s later were checkpoints' timeouts.** After the outage one is due in every partition. A leader had a fixed 18 s for it, while round trips of 4 to 6 s gave it 24 to 36 s for a slice. It now has the slice's timeout as well as the margin for clocks.
- **Renewals waited in the queue**, 128 to a leader for each round trip, or about 250 a second in all. So the others' timers ran out on changes that the leader had not yet been allowed to ask for. We tried letting them go at once (af93a76).

The whole workload, on seven more machines of 4 cores. Each cell is one run: seconds until the backlog was gone, and in brackets the leader changes from the power cut to the end, hand-backs included.

| Machine | Before | Renewals at once | Both changes |
|---|---|---|---|
| F | 72 (5,455) | | 76 (5,365) |
| G | 48 (2,343) | | 51 (2,006) |
| H | 57 (3,282) | | 55 (785) |
| I | 60 (4,225) | | 78 (3,975) |
| J | 64 (5,349) | 87 (2,790) | 58 (1,266) |
| K | 101 (6,057) | 119 (11,661) | 97 (842) |
| L | 49 (1,900) | 62 (2,431) | 58 (2,664) |

Four runs of seven were within 60 s before, and four are now. The mean went from 64 to 68 s, and leader changes from 4,100 to 2,400. Renewing at once is worse without the longer timeout. The worst 30 s of the overload had 3,694 to 6,440 a second before and 2,550 to 5,989 with both changes, and was
lower on six of the seven machines; one run each cannot tell whether that is noise. No run had a violation or a failed message. The first runs on F and I and the middle column had the logging in them. The last runs on F and I were of a later commit, with other changes merged. We stopped one
earlier run on each of those two before its power cut, to try something else.

Also tried:

| Change | Short workload, seconds to clear | Outcome |
|---|---|---|
| None | G: 55, H: 57 | |
| Renewals at once | G: about 40, H: 53 | Taken out again |
| Both changes | F: 50, with 5 leader changes | Only the checkpoints' timeout was kept |
| No optimizing compiler (`-XX:TieredStopAtLevel=1`) | H: 30 | Dropped. Warm nodes carry about half as much, so the overload was not over by the power cut, and the whole workload took 162 s on F and 108 s on I. |
| Ten times the thresholds for that compiler | G: 48 | One run, and not tried under overload. Worth a proper trial. |
| Both changes, and no checkpoint is proposed while round trips are long | I: 56 | Dropped. We had guessed that many checkpoints arrive too late for their dates. On F one node refused none of 19,000, and on I, with this change, 172 of 16,000. |

Renewing at once was an exception to the bound on view changes, and on the whole workload it gained no time. So renewals wait in the queue again. The longer timeout for checkpoints has not been measured alone.

**Still open.** The nodes begin to listen up to 12 s apart, and the last are shunned for their silence, which moves hundreds of partitions and later moves them back. On F, I and L a second wave came some 45 s after the first node listened, while the backlog
was still being worked off: members were accused of having been timed out of several partitions. So the grace had ended by then, but we have not shown why those slices were late.

The runs of the simulator that followed these changes found a fault elsewhere. An administrator was told that a group had not been added if its keys changed before the answer was read.

## A view change that a power cut interrupts

The simulator found honest members accusing an honest leader 11 s after the last accident, with every liar switched off. Some replicas had entered a partition's next view
just before a power cut, and its leader had not. The leader asked for that view again. They answered with an ask, which brought it in, but not with the ViewChanges that it had lost.
Those were repeated only with a complaint, and the grace put that off. Meanwhile the partition's lock filled the leader's account of uncertified batches, which was 6 KiB in that run,
so its other partitions stood still too, and it was timed out of them all at once.

We first blamed the small account. But the one partition stalls with the real limit as well: for 7.1 s in `InterruptedViewChangeTest`. Now the answer in a view that has not started is the ViewChange,
which counts as an ask anyway, and the same test takes less than 0.5 s. It needs no new timer or message.

## On four cores of a quiet machine

The virtual machines above are slower than four cores of the 32-core machine on which the collapse was first seen. These runs used such a machine, with `taskset -c 0-3`, the default heap, and old and new in turn.
The new code is 542e979, which has the bound and the timeouts, but not the later change for checkpoints.

| Code | Worst 30 s of the overload, a second (aim: 505) | Backlog gone after (aim: 60 s) | Leader changes |
|---|---|---|---|
| 8f196f6 | The load process died in two runs. 8,260 in the third | 53 s in the third | 18,779 |
| 542e979 | 5,411, 8,602 and 5,937 | 53, 49 and 50 s | 13,166, 10,248 and 14,730 |

Both aims were met in all three runs, with no violation and nothing failed or undelivered. But the old code met them too in the one run that it finished, so these runs show no gain in speed. The evidence that the collapse
is gone is `SlowViewsTest`, and the runs on 2 and 3 cores above.

At `031090cf`, after the restructuring and the fixes for skipped leaders, the same command gave the figures below. The rate is the lowest sliding mean over 30 s. The backlog is what has been offered and
not acknowledged, and counts as gone once it stays under one second of load. We chose that threshold after seeing the runs: with 2,000 messages all three meet the aim, and with 200 only one does.

| Worst 30 s of the overload, a second (aim: 505) | Backlog gone after (aim: 60 s) | Leader changes |
|---|---|---|
| 4,384, 6,521 and 5,258 | 59, **61** and 53 s | 16,160, 13,338 and 18,621 |

So the second aim is not met reliably. Nothing is acknowledged for the first 20 s after the restart, and in the two slower runs the backlog stood still for 5 s near its end, for a reason that we have not found.
These runs did not alternate with the earlier code, so they do not show that it has become slower.
