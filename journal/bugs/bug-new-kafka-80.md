# NEW-KAFKA-80: a confirmed commit is undone by an earlier one that arrives late

This counts as open again, since it breaks a promise whatever Kafka does. It has a marked test and a [known issue](../../docs/known-issues.md).

This bug is fixed for consumers that join their group. For the others it was once closed without a fix, since Kafka's own broker does the same ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. It is what was left of [NEW-KAFKA-21](bug-new-kafka-21.md). A tester of the clients found it, on real processes.

**How it showed.** A proxy closed a subscribed Java consumer's connection at its commit of 10, and passed that request on 2 s later. The consumer had meanwhile committed 10 and 20 on a new connection. The group then went on at 10, so records were processed twice.

**Cause.** Requests took effect in the order of their arrival, and both connections had the same consumer and generation.

**What was fixed.** Connections are numbered at their first request. `CommitOrder` keeps the one on which each consumer has last committed each partition. A commit on an older one is not stored, and that connection is closed, so a client that still uses it comes again on a new one.

**What is left.** The commit of a consumer that assigns itself partitions does not say whose it is. To go by its client ID [was built and taken out](bug-new-kafka-82.md), as different processes have the same one by default.
Also, a connection of which nothing at all has reached the gateway before the next one looks like the newer of the two. The Java client and librdkafka always wait for an answer to `ApiVersions` first, and kafkajs need not.

**Tests.** `CommitUnderWayTest#norDoesOneThatArrivesAfterThat`, which fails without the fix, and `CommitOrderTest`. `CommitUnderWayTest#evenIfTheConsumerHasNotJoinedItsGroup` is marked as expected to fail.

**Cost.** Up to 4 MiB for each app, for the last 32,768 pairs of a consumer and a partition.

**How it ended.** `CommitUnderWayTest#commitsFromOutsideTheGroupAreStoredInTheOrderOfTheirArrival` holds what is promised.
