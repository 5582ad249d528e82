# Leader changes that do not feed themselves

**Problem.** Every wait for a view had a ceiling, and a replica started any number of view changes at once. On slow nodes with thousands of busy
partitions, each view was given up before it started. `SlowViewsTest` shows it on simulated time: after a power cut, nodes that need 0.4 ms for a statement
had acknowledged none of 2,100 messages after 42 s, and sent 20,000 complaints a second. The rules are now in [protocol.md](../docs/protocol.md#4-changing-the-view).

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
the JIT compiler. About 2,000 partitions still change leader some 20 s after the nodes are current, and we have not shown why.

Run back to back, the new code was ahead on all five machines. On 3 cores and on 2 the old code collapsed in the overload, and so did the new code until the clients were mended:

- **A client that was short of CPU took its members for frozen**, and spent the rest on handshakes. Each then held four or five sockets, so the load process ran out of its 20,000 files and died.
  A client now waits sixteen times its own lateness before it moves. The process then peaked near 9,000 files, and the worst 30 s had 4,759 a second on 3 cores and 851 on 2. On 3 cores the backlog was gone 83 s after the restart, and on 2 it
  never was. Trying one member at a time did not help, and was taken out. The load process also outlives a lack of files now, and reports it.
- **At scale 1** a machine of 16 GB is too small. With 765 MB a node of the old code ran out of heap. With 1,500 MB the old code came through once, and in the one run of the new code the machine ran out of memory.

Also tried and dropped: a lower priority for the compiler's threads (slower), and accusing nobody while more than f leaders are late (honest members were accused all the same).
