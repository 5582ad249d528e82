# Where the brokers' CPU goes, and what it buys

**Problem.** At 50,000 messages a second the seven brokers should use under 9.6 cores, half of Kafka's, and with all 17,200 clients
the p99 should be at most 50 ms. **Neither is met.** They use about 15.5 cores, and the p99 with all clients was 81 ms at best.

All runs are `peak.yaml`, cut short, at `--scale 0.2 --share-verification` on a 32-core virtual machine. Those marked *in memory* kept
the nodes' data on tmpfs to spare the disk. They compare variants, and are not results.

## The profile is flat

All clients, in memory, on a machine that was also building:

| Threads | Cores | Mostly |
|---|---|---|
| `clients` | 4.0 | `send`, TLS, and cutting a certificate for each delivery and acknowledgement |
| `replica` | 2.8 | Cache misses, in four visits to each partition |
| `data-in` | 2.4 | SHA-256, TLS, `recv`, and finding the publisher |
| `disk` | 2.2 | Encoding, applying, writing |
| `votes-in`, `votes-out` | 1.6 | 14,000 signature checks a second |
| Compiler | 1.3 | Two nodes tried more inlining. Otherwise 0.3 to 0.4 after the warm-up. |
| `data-out` | 0.6 | `send` |
| `client-reads` | 0.3 | 250 resends a second, at 1.3 ms each |
| Others | 0.7 | |

## Delay against CPU

A batch holds about one message whatever the pace, so a longer pace saves little. One run in memory, with all clients, changed it every 4 s:

| Pace | Delivery p50, ms | Broker cores |
|---|---|---|
| 3 ms | 25 to 28 | 15.6 |
| 6 ms | 36 to 37 | 13.9 |
| 12 ms | 60 to 61 | 13.6 |
| 4 ms, all members on one beat, relays and proposals just before it | 26 to 27 | 14.9 |
| Each envelope waits for a quorum of the last, and at least 3 ms | 24 to 27 | 15.1 |

No pace reaches the CPU target, and the p99 matters more, so the pace stays at 3 ms while there are cores to spare. A common beat would save
about 4% at the same delay. It needs clocks that agree to a millisecond, or a number in each envelope, and was not kept. These two were throwaway patches.

Then one run each on a quiet machine, in memory, with all clients. A first run on the fresh machine had a p99 of 93 ms.

| Variant | p50, ms | p99, ms | Broker cores |
|---|---|---|---|
| Deliveries gather for 6 ms (before), twice | 28.2, 26.8 | 51.7, 49.4 | 17.5, 17.0 |
| One thread for clients and one for proposals, not two | 28.4 | 57.1 | 16.5 |
| The same, gathering for 3 ms | 26.4 | 52.7 | 16.3 |
| One thread for proposals, 3 ms; the host was busy | 29.4 | 64.3 | 17.3 |
| The same, with a pace of 2 ms | 28.3 | 71.7 | 18.0 |
| The same at 3 ms, with naps and turns of 0.5 ms | 24.7 | 51.5 | 17.2, and 0.5 more in the clients |

**Gathering for 3 ms is kept.** Single threads save about 5%, but leave less room for a failed member's clients, so they stay a setting.
The best seconds have a p99 of 35 to 40 ms. Each node pauses for 15 to 30 ms every 3.5 s to collect garbage, which would explain the rest.

## Kept

- **Frames are encoded into a buffer that their loop uses again.** Only what a full socket leaves over is copied. With smaller savings, and a
  larger young space, collections went from about every 2.3 s to every 3.5 s.
- A heartbeat's thousands of heights stay bytes, and the journal guesses a publisher's number before it asks its map, which had cost 0.46 cores.
- **Clients' handshakes have their own threads.** On a serving thread they could take turns of up to 50 ms.
- **Paused connections are bounded.** Each kept its last read, up to 146 KB. Beyond 8 MiB of these, a thread now reads 4 KiB at a time.
  Charging the member's frame budget instead would have closed honest connections in an overload.

## Tried, and not kept

Each node of one run had other options, so all saw the same traffic.

- Reading a round's partitions ahead, as in ff58799: 0.39 cores for a replica against 0.42. That is 1% of a node.
- The JVM's usual inlining: about 4% less in most threads, and 0.2 cores more in each compiler, 30 s after the start.
- The parallel collector, prefetching further for allocation, and full object headers: within the noise.
- An ahead-of-time cache was not built. Compiling is 2 to 3% of the measured time, and JDK 25 caches only profiles, not code.

## Before and after

A quiet machine and its real disk, b0c44ed and 8ad91c0 in turn, 20 s measured after 20 s. Many other changes lie between them, the shorter pace among them.

| | Delivery p50, ms | p99 | Broker cores |
|---|---|---|---|
| 2% of the clients, before | 46, 158, 26 | 5.1 s, 8.9 s, 43 ms | 14.4, 12.7, 14.1 |
| after | 27, 23, 22 | 1.3 s, 37 ms, 37 ms | 13.7, 15.5, 15.5 |
| All clients, before | 170, 43, 48 | 3.3 s, 73 ms, 289 ms | 15.9, 16.2, 15.8 |
| after | 45, 177, 44 | 81 ms, 2.4 s, 1.1 s | 17.0, 15.8, 15.5 |

The runs of seconds look like the [tiring disk](when-the-disk-slows-down.md), which was not logged. Without a stall, the p99 with few clients fell by 6 ms for 10% more CPU.
**With all clients there is no gain on a real disk,** where the p50 is 17 ms above that in memory and nodes sign a third fewer envelopes. Whether syncs or a stretched pace cause that is the next thing to find out.

*Wrong guess:* that wake-ups and signatures, paid for each beat, were a third of the CPU. A quarter of the beats saved an eighth.

**What might close the CPU gap,** by estimate: a partition's state in flat arrays, for the replica and the store (1.5 cores); fewer threads (0.9); a
bundle's votes sent once to a busy subscriber (0.4); finding a resent slice without reading its block twice (0.2). All of them would not be enough.

## One token bucket

`TokenBucket` now also serves the inspector's budgets, the answers of `LockExchange` and `WriteCoalescer`. The classes named for a pace stay apart: the two called `Pace` choose an interval,
and `CatchUpThrottle` and `BacklogThrottle` earn by the live traffic and not by time alone.
