# One gateway at speed

**Problem.** One gateway should carry 250,000 messages a second, and add 3 ms to the p99. It was said to carry 140,000 and to add 5.6 ms. But the benchmark starts a gateway for each member, so those were figures of seven.

**Outcome. Both targets are missed.** One gateway carries 150,000 with a p99 of 0.6 s. It acknowledges 250,000, but its consumers then fall behind. At 40,000 it adds 17 or 18 ms.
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

## One ID for a producer

A producer's request fans out over many partitions, and had another publisher ID in each, because IDs were handed out by the order of arrival there. Each ID signs and sends for itself. In a simulated test a producer had five IDs in six partitions.

| Option | Outcome |
|---|---|
| One signature for all of a client's publishers in a turn | It changes the engine of every client, and still leaves a request for each ID. Not built. |
| Choose the ID by a hash of the producer's | Producers that collide would take it from each other for ever, with a write of the claim each time. Not built. |
| **Give each producer a place among a topic's IDs, when it first needs a second run** | Chosen, as `IdPreferences`. It takes that ID from whoever has borrowed it, so each move brings one more producer home. Short-lived producers get no place. |

This change alone was timed against the commit before it, three times in turn on a calm machine of 32 cores, by the method above with `--scale 0.16`. The checker found no violation in any run.

| At 40,000 a second | Before | After |
|---|---|---|
| Delivery p99, ms | 53.0, 42.5, 45.3 | 38.7, 36.9, 38.9 |
| Delivery p50, ms | 21.0, 19.7, 20.7 | 18.9, 18.2, 18.9 |
| Acknowledgement p99, ms | 64.5, 48.6, 52.7 | 45.3, 43.3, 45.3 |
| The engine's thread, percent | 83, 82, 85 | 64, 62, 64 |
| The producers' thread, percent | 68, 66, 69 | 66, 63, 67 |
| CPU of the gateway and its clients, s | 106, 101, 105 | 97, 92, 98 |

It won every pair, and took a quarter off the engine, as the profile had promised. But the medians of the p99 differ by 6.6 ms, which is less than the spread of the runs before, so that figure is rough.
The single run further up had 37.4 ms without this change, on another day. Whether that was the machine or the commits in between is not known. Neither our own client nor a higher rate was run again.

The cost is that a producer with a place draws its own ID in a partition where it could have taken an idle one. That uses more rows, within the same allowance. A run that keeps its ID for good is never displaced, so a few producers can stay on a borrowed one.

Both threads are still two thirds full, at 16 µs for a message against a floor of 2. Their queues are the likely rest of the gap, with Kafka's five requests in flight. The stages in the nodes did not change.

## What to try next

1. **One task for a request.** Each batch is still three tasks of the producers' thread and one of the engine's, and a request has dozens.
2. **A second client for the consumers,** so that deliveries and credit do not wait for the engine's long turns. That is the likely reason why they fall behind at 250,000.
3. **Divide the producers' state by partition.** Only the claim's writes are shared. Until then, several apps behind one gateway have threads of their own.
4. Kafka's producers keep only five requests in flight, which [alone costs about 3 ms](reading-through-the-gateway.md#on-an-idle-machine).
5. **A quicker start.** Producers take turns at eight IDs until the budget has been raised. On three starved cores, 32 of them had 673 messages acknowledged in the first 19 s. That was one run, with cold JVMs, and the turns are only the likely cause.
