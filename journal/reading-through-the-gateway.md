# Reading through the gateway

Each figure is from one run on four nodes on loopback, unless it says otherwise.

## Receipts

**Problem.** A fetch of `__receipts.TOPIC` brought one receipt for each partition, after four questions to a quorum.

A subscriber could have made receipts from the ranges that it verifies. But a range of 256 batches has one certificate, so a receipt would carry up to 256 headers.
`receiptsFrom` asks where the log ends once, and then fetches 16 batches at a time. It builds each slice's Merkle tree once.

| Receipts a second, for messages of 1 KiB, on 12 cores of their own | Before | After | Bytes before and after |
|---|---|---|---|
| One partition with large batches | 156 and 199 | 14,233 and 18,239 | 3,020 and 3,700 |
| 64 partitions with one message in a batch | 2,748 and 3,166 | 11,414 and 12,762 | 3,160 and 4,470 |
| One such partition, with only 400 messages | 214 and 212 | 7,746 and 9,073 | 3,170 and 4,000 |

## A live record beside a backlog

**Problem.** A connection had one subscriber, which was paused once 16 MiB were read ahead. A new record of a quiet partition then waited behind the backlog that was already on its way.

To pause single partitions was not built: the library drops what it has fetched for a paused one, so a slow consumer's backlog would be read up to three times.
Instead the partitions that are behind move to a second subscriber, at their last chain hash, and only that one is paused. A connection that is behind everywhere or nowhere keeps one.

A librdkafka consumer read 140 MB at 5 MB a second, and 20 live records, on shared and busy cores. The slowest took 5.8 s before, 0.6 s after, and 0.4 s with Kafka's own broker. Two more pairs gave the same two figures. Most of either is the consumer's own queue of 1 MiB, which takes 0.2 s. The rest is the wait for its next fetch, and the backlog in front of the record in that answer.
So while the consumer is the slower side, an answer now holds only half a MiB of the backlogs that were set aside, and the smallest topics come first. Such a consumer still gets 50 MB a second at a round trip of 10 ms.

| Two runs, all three side by side on busy cores | Mean | Slowest | Slowest but for the first (second run) |
|---|---|---|---|
| Kafka's own broker | 0.31, 0.31 s | 0.40, 0.41 s | 0.40 s |
| Before | 0.34, 0.34 s | 0.45, 0.41 s | 0.41 s |
| After | 0.31, 0.29 s | 0.53, 0.41 s | 0.35 s |

The first record comes before any backlog is set aside. The two changes were not measured apart.

## A group of nodes that is down

| Option | Why not |
|---|---|
| One broker for each group, at the same address | The Java client would try each alias of a frozen gateway in turn, and kafkajs must see one broker. Not measured. |
| Show the group's partitions without a leader | One node must still be readable (P5). |
| **End the wait early, on connections that use two groups.** | Chosen. |

A wait of 250 ms makes the gateway ask the group whether it has a quorum, and a second without a yes ends the wait. So a slow change of leader ends none.
A fetch no longer waits for partitions that have yet to start. A batch that has been sent for a producer that is not idempotent still holds its connection, since an early error would double it.

| In the healthy partition | Before | After |
|---|---|---|
| A record for a librdkafka consumer that starts then | 4.2 s | 0.02 s |
| The answer to a librdkafka producer that also writes to the other | 29 s | under 0.05 s |
| The same for an idempotent Java producer, just as the group dies | not measured | 1.3 s |

The figures before are from an earlier commit on two busy cores.

## firehose

Seven nodes and all clients shared 12 cores, at 40,000 messages a second, with the data in memory and a profiler in the clients.

| | p50 | p99 | Clients' CPU for a message |
|---|---|---|---|
| Our own client | 13.1 ms | 25.3 ms | 39 µs |
| Kafka's client and the gateway | 16.6 ms | 41.5 ms | 85 µs |
| The same with `linger.ms=1`, on a busier host | 22 ms | 174 ms | 92 µs |

Kafka's own clients took 21 µs, the gateway's threads 23, and the library 27. The profile is flat: a batch holds only a few records, so the cost is in futures, wake-ups and system calls.
A timer for each batch took 2.6 µs by the profile, and there is now one for each request. That gain was not measured by itself.

### On an idle machine

Most of that gap was a lack of cores. These are single runs of 2a19da524 on 32 idle cores, at the same rate.

| | p50 | p99 | Clients' CPU for a message |
|---|---|---|---|
| Our own client | 14.4 ms | 22.7 ms | 51 µs |
| Kafka's client and the gateway | 16.5 ms | 28.3 ms | 100 µs |
| The same with `linger.ms=1` | 17.5 ms | 26.8 ms | 99 µs |
| Without idempotence, and with 200 requests in flight | 15.9 ms | 24.6 ms | 85 µs |

The aim of 3 ms more is missed. An idempotent producer has at most five requests in flight, and one burst can use them all, so the rest wait a whole round of consensus. The last row fits that, though it also skips the gateway's work for idempotence.
To show each gateway as several brokers would widen that window. It was not built, because clients would then try each alias of a frozen gateway in turn.
With 250,000 a second offered, the gateway carried 140,000, and the rest timed out. Our own client was not run beside it.

## The other figures at ba544d2fa

These ran on four nodes and 14 cores that other work kept busy, with messages of 1 KiB.

| What | Each run |
|---|---|
| kcat reads 100,000 receipts of one partition from a new gateway | 6,700, 10,900 and 12,400 a second |
| `tally verify` of a folder of 30,000, with its start | 5,900, 5,900 and 5,500 a second |
| `tally publish` of one line | 1.10, 1.04, 0.95, 1.02 and 1.06 s |
| A live record beside a backlog, on average | 0.29, 0.30 and 0.29 s. Kafka had 0.30, 0.30 and 0.31 s |
| The slowest of those 20 | 0.54, 0.51 and 0.52 s. Kafka had 0.40, 0.41 and 0.40 s |

So the slowest live record still misses Kafka's figure. It is probably the first, but these runs did not record that.
