# Kafka producers on publisher IDs that expire

**Problem.** The gateway lent each idempotent producer one of 1,024 named publisher IDs, and took it back after 15 idle minutes. A producer that woke later got
`UNKNOWN_PRODUCER_ID`, which the Java client retried for two minutes and then failed. After a restart all 1,024 counted as just used. And now an app may have as few as
32 IDs in a partition. None of the options below was timed; the counts follow from the design.

| Option | Why not |
|---|---|
| Put the expiry into Kafka's producer ID, and make one publisher ID of each. Nothing is stored. | The first plan. But the 33rd producer within an ID's life is refused, and a producer that outlives its ID must be told to start again. |
| Tell it so by an error. | The Java client raises its epoch without asking the broker, so it never learns a new expiry. As we read their behaviour, librdkafka gives up if the batch was a retry, and kafkajs always. Whatever was in flight is logged twice. |
| One publisher for all, with Kafka's numbers in a header of each batch, as Kafka keeps them. | A successor must read the partition back, which an app that may only publish cannot. Every receipt would carry them. |
| One publisher for all, storing each batch's place first. | Two round trips for every batch as soon as two producers share a partition. |
| **A few shared IDs, storing a place only when an ID changes hands.** | Chosen. With one ID it is the last option, and with one for each producer the first. |

What went is the timer. The old gateway could not say where a producer's numbers ended, so it had to wait until no retry could come. Now the next run's start
is the earlier one's end, and an ID changes hands one acknowledgement later.

**A successor cannot simply end a run that it inherits**, as its forerunner's slices may still be on their way. So it goes on under the same ID and numbers until
one of its own slices is logged, which shuts out earlier sessions, or until the library proves that the ID has expired. The price is that each start of a gateway draws new IDs.

A wrong guess: that waiting for the expiry would always do. The proof needs a checkpoint, which may come a minute later, and every busy producer would have stalled
once after each restart. And fencing by sessions was not enough as it stood: a publisher that has had no acknowledgement yet raises its session above the log's, so a
frozen gateway could have woken and logged a batch that had moved to another ID. A gateway's session now follows from its claim, and is never raised.

**A producer that is not known may start at any number.** That is what lets it sleep for ever. The trap is that its first batch fails and its second passes for the first.
So the first number is noted before anything can fail. Two cases slipped through at first. A batch that was too large was refused before it was noted. And a known
producer's new epoch could start anywhere too, which reordered records of the Java client in a test with failing records and frozen gateways. It must start at 0.

**Where runs are kept.** A register for each producer would use a named ID for each. A single value with all runs would be written whole for each new one, and holds about
15,000. So the value has the newest 200, and the offsets of earlier writes for the rest.

**Two errors that a producer does not retry.** The test with frozen gateways and rising epochs failed in 2 of 8 runs with records missing. In the one that we traced, their sends had failed: a batch whose epoch rose while it waited in the gateway got
`INVALID_PRODUCER_EPOCH`. It now gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as it would from a broker that takes requests in turn. Further runs showed that a request under which the gateway stopped got `UNKNOWN_SERVER_ERROR`. That is now retried too, and 21 runs then passed.
