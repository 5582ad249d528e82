# The threads of a node

## The problem

A message waits for three rounds of votes, so any delay to a vote counts three times. A node also checks a signature for
each relayed slice, and two of its peers may flood it. And when nothing happens it must use almost no CPU.

## Choices

None of the alternatives below was built; the reasons are arithmetic.

- **A connection and a thread for each lane.** A relay of 1,024 slices is 50 ms of signature checks at DESIGN's 48 us, and a
  vote must not be behind it. The lane is known only after the handshake, so the connection then moves to its thread.
- **The sender connects.** If one connection served both directions, the end that accepted it could not replace it when it
  died unnoticed.
- **Shares of time, not of messages.** One envelope may hold 4,096 statements or two, so taking one message from each peer
  in turn would give a liar most of the replica's thread. For the same reason a network thread leaves a connection after
  0.5 ms, even within one TLS record: a thread for each peer and lane would do that too, at 30 threads.
- **Parking, never spinning.** A hand-over wakes the replica's thread only if it is asleep.
- **G1**, with a 20 ms goal. It has not been compared with ZGC under load.

## Measured: 6,000 idle partitions

Seven real nodes, with a message in each partition and then nothing. Other work loaded the machine heavily throughout.

| Seconds after the traffic | CPU of one core, lowest to highest node | Of it the JIT compiler, on node 0 | Resident memory |
|---|---|---|---|
| 5 to 35 | 4.8 to 5.5% | 2.2 points | 356 to 494 MB |
| 35 to 65 | 4.6 to 7.4% | 3.2 | 357 to 496 MB |
| 65 to 95 | 2.5 to 4.1% | 0.4 | 357 to 496 MB |
| 95 to 125 | 2.2 to 2.5% | 0.4 | 358 to 496 MB |

The first reading, taken too early, was above the 5% goal, and the guess was a scan of the partitions. It is not: a node
gets 60 heartbeats a second, too few to compile their path quickly. Settled, receiving them costs 0.7 points, sending 0.3
and the replica's ticks 0.6.

From kill -9 to current took 4.7, 5.1 and 6.5 s at loads of 58 to 154, and once 16.1 s at a load of 131. In a profile of
one start, recovery was 12% of the main thread's time, and most of the rest was loading classes and native libraries.

## Measured again: `tools/idle` on 3ffaf73

With fewer idle heartbeats and ticks, with checkpoints, and on a nearly quiet machine (load 8 to 9 on 32 cores).

| Seconds after the traffic | CPU of one core, lowest to highest node | Resident memory |
|---|---|---|
| 0 to 30 | 2.8 to 3.6% | 283 to 328 MiB |
| 30 to 60 | 6.7 to 8.3% | 298 to 358 MiB |
| 60 to 90 | 3.2 to 4.1% | 301 to 385 MiB |
| 90 to 120 | 1.6 to 2.2% | 301 to 385 MiB |

One node went from kill -9 to current in 2.5 s, and all seven in 2.8 s.

So a settled node meets the 5% goal, but the second window does not. Each partition's one checkpoint falls due a minute
after its message, which is the likely cause; that window was not profiled.

## Later

Relays no longer need signature checks, so they share the threads that receive proposals
([cost-of-a-frame.md](cost-of-a-frame.md)). The collectors are compared in [choosing-a-collector.md](choosing-a-collector.md).
