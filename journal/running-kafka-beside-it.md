# Running Kafka under the same load

**Problem.** A comparison is worth something only if Kafka gets the same messages at the same times, and its best settings.

**Its jars.** Only `kafka-clients` is a dependency, and only of `bench`. The broker's 45 jars bring their own Jackson,
Caffeine and compression libraries, so Maven resolves them apart, when a Kafka target is first used (5 s here).

**Settings** are in `KafkaSettings`, and each run leaves the brokers' files with its logs. They start from the best that
earlier measurements had found, and no new search was made. What was added, all in Kafka's favour or forced by the runner:

- In a workload with faults, a broker's session lasts 3 s and not 9, and a request 10 s and not 30. With one broker
  frozen, the other partitions stalled for about 3 s, and those that it led for about 7. The earlier figures, with the
  defaults, were 8.8 and 19.9 s.
- No TLS, where Tallystick has it. `crash` keeps Kafka's unsynced writes, where Tallystick loses them.
- The batch size follows from the buffer and the partitions, because Kafka sets a whole batch aside for one message.
- `retention` applies up to 1,000 partitions. Beyond that, several segments for each would exceed the open files.

**Refused rather than skipped.** The nine other faults, and `rtt_ms`, since Kafka would look faster without the delays.
So are more clients than a broker has files for: the peak's 17,200 on 6,000 partitions get the advice `--client-scale 0.71`.
That is where they stop fitting, not where they run well: each has a thread of its own.

**Not alike.** A producer cannot resend under an old sequence number. A consumer reads from leaders, so the log is read
back once and not from each member. There is no chain hash or receipt to check. Leader changes are counted as rises in how
many partitions a broker leads, which misses a gain and a loss in the same half second.

**First runs.** `firehose` at scale 0.05 delivered all 508,544 messages on both targets with no violation, and `peak`
at scale 0.004 with 420 clients all 294,116 deliveries on `kafka`. The machine was over 90% busy
with other work, so their latencies say nothing.
