# SPEC-301: a consumer group of kafka-go never started

**Who found it.** A model that compared the gateway with other projects' clients, by replaying that library's requests.

**How it showed.** A member without an offset got `NOT_COORDINATOR` at 30 of 30 joins.

**Cause.** The gateway refused each new member ID once, to learn its reading connection. At that error kafka-go leaves, and joins under a new ID.

**Fix.** Only Java's client, kafka-python, aiokafka and kafkajs are refused, which are known to bear it. A group whose members leave at three refusals in a row is spared as well. [A page of its own](../a-beginning-is-a-fetch.md) has the options.

**Tests.** `GroupStartsTest#kafkaGoAndSaramaAreToldOfNoOffsetAtOnce` and `#aGroupWhoseMembersLeaveAtEachRefusalIsSoonSpared`. The library itself was not run.

**Cost.** Other clients keep a place without a commit only if they happen to ask for the coordinator where they read. They never do on Kafka.
