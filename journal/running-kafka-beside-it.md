# Running Kafka under the same load

**Problem.** A comparison is worth something only if Kafka gets the same messages at the same times, and its best settings.

**Its jars.** Only `kafka-clients` is a dependency, and only of `bench`. The broker's 45 jars bring their own Jackson,
Caffeine and compression libraries, so Maven resolves them apart, when a Kafka target is first used (5 s here).

**Settings** are in `KafkaSettings`, and each run leaves the brokers' files with its logs. They start from the best that
earlier measurements had found, and the search below. What was added, all in Kafka's favour or forced by the runner:

- In a workload with faults, a broker's session lasts 3 s and not 9, and a request 10 s and not 30. With one broker
  frozen, the other partitions stalled for about 3 s, and those that it led for about 7. The earlier figures, with the
  defaults, were 8.8 and 19.9 s.
- No TLS, where Tallystick has it. `crash` keeps Kafka's unsynced writes, where Tallystick loses them.
- Each producer's batch size follows from its busiest partition, and its buffer from that.
- `retention` applies up to 1,000 partitions. Beyond that, several segments for each would exceed the open files.

**Refused rather than skipped.** The nine other faults, and `rtt_ms`, since Kafka would look faster without the delays.
So are more clients than a broker has files for: the peak's 17,200 on 6,000 partitions get the advice `--client-scale 0.71`.
That is where they stop fitting, not where they run well: each has a thread of its own.

**Not alike.** A producer cannot resend under an old sequence number. A consumer reads from leaders, so the log is read
back once and not from each member. There is no chain hash or receipt to check. Leader changes are counted as rises in how
many partitions a broker leads, which misses a gain and a loss in the same half second.

## We had crippled it

On `peak.yaml` at `--scale 0.2 --client-scale 0.02` Kafka had a p50 of 393 ms and a p99 of 28 s, where earlier measurements had a p99 of 0.3 to
1.1 s. The guess was a short warm-up. But the p99 of each second rose steadily, and then fell by a second each second towards the end of the
load: the mark of a few queues that only the end drains. A partition gets one batch in each round trip, and the busiest producer sends 2.3 MB a
second to one partition, with batches of 128 KiB. Batches now hold 2 s of a producer's traffic, and 30 s when it syncs.

The second fault was the generator's. One thread called `send` for 400 producers, on a saturated machine where each producer has a thread of its
own, and fell up to 22 s behind. Kafka now gets a thread for every 2,500 messages a second.

One run each, on an otherwise idle machine of 32 cores, with batches of at most 1 MiB. The brokers have huge pages, a heap that is touched
beforehand and compact object headers, as ours have; these were not measured one by one.

| Seconds | Driver threads | `linger.ms` | Fetchers | Also | p50 | p99 | Messages per broker CPU-second |
|---|---|---|---|---|---|---|---|
| 60 | 1 | 5 | 8 | the machine's first run | 1.44 s | infinite | 1,911 |
| 60 | 1 | 15 | 16 | 8 processors, large young space, 6 network threads | 434 ms | infinite | 2,048 |
| 60 | 1 | 15 | 8 | 8 processors, large young space, less inlining | 387 ms | 3.34 s | 2,182 |
| 60 | 1 | 40 | 4 | | 346 ms | 877 ms | 2,238 |
| 80 | 20 | 40 | 4 | the machine's first run | 705 ms | 23.9 s | 2,294 |
| 80 | 20 | 80 | 2 | 8 processors, large young space | 348 ms | 770 ms | 2,424 |

The last row is what the runner uses. Fewer requests were better at every step, and the search stopped there for lack of time, so a longer linger
or one fetcher may be better still. The machine was over 90% busy in every run, and even in the best the generator was 198 ms late at p99. Both
first runs on a fresh virtual machine were bad, so those two rows may say more about the machine than about their settings.

`firehose.yaml` at `--scale 0.4` keeps a linger of 5 ms, 2 fetchers and G1: p50 18 ms, p99 250 ms, 642 broker CPU-seconds.

## With syncs

Synced Kafka has no sharp limit. A round trip grows until the batches are large enough, so it takes more messages at ever higher latency.
These runs had batches of 2 s, and a timeout of 30 s unless noted.

| Offered a second | Fetchers | p50 | p99 | |
|---|---|---|---|---|
| 2,000 | 8 | 4.5 s | 18 s | A run of 60 s, with a timeout of 15 s. |
| 2,000 | 16 | 5.7 s | 33 s | |
| 4,000 | 16 | 11.6 s | 53 s | |
| 8,000 | 16 | 17.6 s | 62 s | |
| 15,000 | 8 | 29 s | infinite | A run of 60 s, with a timeout of 15 s. 27% failed. |

The first test of "sustained" compared the p99 late in a run with that early in it, and passed 8,000 a second, because the last messages of a run
that has fallen behind look the fastest. It now compares how many messages are waiting. The same shape showed that batches of 2 s are too small here.

With batches of 30 s and 8 fetchers, 4,000 a second gave a p50 of 9.8 s and a p99 of 19 s, on a machine that had other work. The waiting messages
grew by 1.30, against the 1.25 that counts as sustained, so its limit is about there. That run was the first with batches of up to 8 MiB.
