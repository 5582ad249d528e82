# A mass return

**The problem.** Four fifths of the subscribers come back together after two minutes at the peak. They must be at the head within 60 s, while
live traffic stays within twice its p99. On one group they were back in 42 s, with a live p99 of 2.8 times, and of up to 26 times beside a
liar and a rebuild. On ten groups they never caught up. Three rules were in play: a reader more than 32 batches behind had threads of its own,
those threads had an allowance of 32 MiB/s plus twice the live rate, and the allowance was off below 500 slices a second.

## What the benchmark itself did

Three of the causes were in the measuring. All were found by reading, and their shares were not measured apart.

- It shared out load processes by open files. Of 21, the 1,600 returning subscribers got 3, for a million deliveries a second and twice as many
  from the backlog. They now count by what they must read.
- It dealt subscribers out in their own order, so that all four copies of the busiest topic could meet on one thread.
- In any workload with a lie or a crash, every node passed its answers through an interceptor. For that it decoded and hashed all history, on the
  thread that serves its clients. Now only the members that will lie do so.

## One thread, and no allowance

The story `mass-return` has a backlog of 20 s, and a calm p99 of about 60 ms. Each row is one run.

| History is | Pace | Worst live p99 | All back in |
|---|---|---|---|
| more than 32 batches behind | the allowance | 583 ms | 9.0 s |
| more than 1 batch behind | the allowance | 139 ms | 10.0 s |
| the same | a base of 8 MiB/s | 168 ms | 11.3 s |
| the same | the allowance, and nothing while the replica's thread is behind | 139 ms | 9.6 s |
| the same | a base of 400 MiB/s, which is none, and nothing while it is behind | 139 ms | 9.5 s |
| **more than 2 to 4 s old** | **its one thread alone** | 143 ms | 10.7 s |

The allowance made no difference once history had one thread, as it had made little [on one machine](the-cost-of-a-delivery.md#pacing-catch-up-compared).
What hurt was the history that did not count as such: quiet partitions, a few batches behind each, which the threads for live traffic read as fast as they
could. The story overstates that, since one of its batches stands for 25. But the count also errs the other way. The busiest partition gains 32 batches
in 64 ms, so a live subscriber that changed member during a return joined the queue of those who had been away.

So two rules remain. History is what is older than a few seconds (`RecentHeights`). It is read by one thread for each that serves clients, which is a quarter of
the cores, with the connections taking turns. A slow or busy machine thus serves less of it without being told. That thread can always outrun the live
rate of the same subscribers if the node could serve them live at all, since a range costs less for each message than a delivery does. `BacklogThrottle`,
its setting and the counting of live traffic for it are gone. **Nothing now bounds the bytes**, so on a node with many cores and a thin link, history competes for the link.

*Wrong guess:* that filling the page cache was the cost of a read. Reads of 8 to 128 KiB took 0.6 to 1.4 µs of CPU a KiB when announced ahead, and direct reads were
cheaper only at the largest size. A node's reading threads used 5 to 7 µs a KiB in a short run, and what the rest is was not found.

## On separate machines

One group of 4-core machines and seven for clients, at a tenth of the peak. Each row is one run, on machines that differ up to twofold in speed.
Every run had spikes of over a second long before the return, which make its p99 of that time too easy a yardstick. So the last column goes by the median 5 s of that time.

| Workload | History | All back in | Live p99 before the return: in all; the median 5 s | Worst 5 s while they caught up | Over the median |
|---|---|---|---|---|---|
| `mass-return` | by count, with the allowance | 43 s | 553; 239 ms | 1,753 ms | 7.3 |
| `mass-return` | by age, with one thread | 30 s | 680; 225 ms | 610 ms | 2.7 |
| `hard-return`, with a liar and a rebuild | the same | 26 s | 406; 121 ms | 301 ms | 2.5 |

None lost a message or broke a promise. In each, a client's thread waited for a core at times.

**By the stricter yardstick, live traffic still misses its target of twice.** In the second run a node went from 1.3 to 1.9 cores, about all that these machines gave it, and sent up to
290 MB/s where it had sent 55. The median delay doubled, from 45 to 90 ms, and stayed at 55 to 65 with all five copies live. Half of the 60 s is left unused, so a thread that rested between reads
could trade time for delay. That was not tried: it would have to stop resting on an idle node, which is the switch that has just gone.

The story `hard-return` misses by more, with 433 ms and 22 s for a backlog of 20 s. There five nodes serve every client and the rebuild, on 2.8 to 2.9 of their 3 cores.

## Staying with one member

With [hedging clients](../docs/reference/controls.md#client), the story's 160 returning subscribers changed member 779 times, and were back in 13.2 s. A client asked whether the *partition* that lagged was far behind. But a quiet partition that lacks
one batch waits its turn behind the others' history, and so lost its race against a standby within a second. `CatchUpSpell` asks whether the *subscriber* is being given history. Now none moves, the worst live p99 is 89 ms, and all are
back in 10.04 s, where the story asks for 10. The runs on separate machines were made before this, with the earlier client.

## One certificate for what has queued

A live delivery costs a subscriber five signatures, unless it has just seen the same bundle. A subscriber of the busiest topics that fell behind paid the same
for each queued batch, so it stayed behind for as long as its thread was short of CPU. The node cannot help, because it learns of the lag only when megabytes of socket
buffers and credit are full. The client knows at once: it finds several ranges of one partition in one read. `DeliveryJoiner` joins them, and the last certificate
covers all through the chain.

The first version kept a joined range at the place of its first part. A large batch could then overtake small ones and spend their credit, and the client would have called an honest
member a liar for overdrawing it. A joined range takes the place of its last part.
