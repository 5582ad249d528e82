# One gateway at speed

**Problem.** One gateway should carry 250,000 messages a second, and add 3 ms to the p99. It was said to carry 140,000 and to add 5.6 ms. But the benchmark starts a gateway for each member, so those were figures of seven.

**Outcome. Both targets are missed.** One gateway carries 150,000 with a p99 of 0.6 s. It acknowledges 250,000, but its consumers then fall behind. At 40,000 it adds 17 ms.
Before this work it [stopped for good](bugs/many-publishers-on-one-connection.md) on the way to 75,000.

**Method.** `TALLY_BENCH_MEMBERS=4 tally bench --target one-gateway --load-processes 1 --share-verification --skip-read-back` ran `firehose`, cut to 40 s, with a retention of 5 s and data in memory. That is 32 idempotent producers,
64 partitions and 8 consumers. The gateway runs in the process of Kafka's clients. Each row is one run, and the checker found no violation in any.

| On 16 cores of a busy host | Offered | Delivery p50 | p99 | The engine's thread; the producers' |
|---|---|---|---|---|
| Before | 75,000 | Nothing was acknowledged after 11 s | | |
| The stall mended, and the app's connections on other threads | 75,000 | 1.25 s | 4.0 s | 44%; 29% |
| The node reads a held connection again at once, frames are encoded and records hashed off the engine, the producers' thread serves no sockets, and the heap has 12 GB in place of 5 | 100,000 | 253 ms | 356 ms | 92%; 94% |

The changes of a row were not measured singly. In the second row no thread was full, and a slice waited 15 ms for admission. A node left a connection with 6 MiB waiting unread for 100 ms, which by calculation caps it at about the rate that was seen.
In the third that wait was 0. The test of admission had missed this, because its fake node rings every timer at the next step.

| On a calm machine of 32 cores, with records also summed up only once | Delivery p50 | p99 | Acknowledgement p99 | The two threads |
|---|---|---|---|---|
| Our own client, 40,000 | 12.9 ms | 20.5 ms | 20.5 ms | |
| One gateway, 40,000 | 18.0 ms | 37.4 ms | 43.8 ms | 75%; 61% |
| 150,000 | 199 ms | 614 ms | 373 ms | 95%; 95% |
| 250,000 | 487 ms | Consumers fell behind the retention | 713 ms | 92%; 86% |

## What stands in the way

An app has one engine, and one thread for its producers' state. Both cost mostly for each batch, and a batch of this workload holds one or two records unless producers have to wait. So both threads fill early,
and then the delay rises until batches are large enough. By the profile at 100,000 they take about 9 µs for a message each. What they must do for each record is about 2 µs on either, which would allow 500,000.

| Thread | Its largest parts, in percent |
|---|---|
| The engine | Acknowledgements 30, signing and tags 27, cutting slices 9, deliveries 12 |
| The producers' | Hashing 15, checksums 11 (since moved), and most of the rest in chains of futures for each batch |

## What to try next

1. **One signature for a request.** A producer's request fans out over many partitions, and has another publisher ID in each, because IDs are handed out by the order of arrival there. Each ID signs for itself.
   Either give a producer the same ID wherever that is free, or let one signature cover all of a client's publishers in a turn. That is about a quarter of the engine.
2. **A second client for the consumers,** so that deliveries and credit do not wait for the engine's long turns. That is the likely reason why they fall behind at 250,000.
3. **Divide the producers' state by partition.** Only the claim's writes are shared. Until then, several apps behind one gateway have threads of their own.
4. Kafka's producers keep only five requests in flight, which [alone costs about 3 ms](reading-through-the-gateway.md#on-an-idle-machine).
