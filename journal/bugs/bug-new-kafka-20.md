# NEW-KAFKA-20: one lost answer doubled a kafkajs record that had no key

**How it showed.** A tester of the clients found it, on real processes. An idempotent kafkajs producer on its defaults sent records without a key to a topic of three partitions, and one answer was lost.
The record was logged in two partitions, and `send` reported success. Later sends to the first partition failed.

**Cause.** kafkajs deals such records out in turn, and deals again at each try. So a retry goes to other partitions, under their next numbers, and the gateway knew a producer only partition by partition.

**Fix.** `MovedRetries` stores a mark in the exchange before such a request is sent: a hash of its records, and one of where they go. While the mark is there, the same records get `NOT_ENOUGH_REPLICAS` anywhere else.
kafkajs tries again until its turns have come round, and then the sequence numbers tell a retry from a new request. So the send succeeds, with its true offset, also at the next gateway.

An app may send the same records twice on purpose. So the mark goes when the connection's next request shows that the answer has arrived: it numbers on from that request, or the answer was prompt, asked for no retry,
and was not overtaken, and less than the request's timeout has passed. The first fix also let through a request that came to one other partition twice in a row. A tester doubted that, and since a retry can do so too, it is gone.

Reading the other partitions after a restart was weighed. It would miss a slice that is still on its way, and an app that may not read them.

**A bug of the first fix.** It kept the marks in the claim, and so for 30 days. A reviewer calculated that a busy producer would fill its member's share of the disks. `KafkajsRetryTest#whereRecordsWentIsNotKeptForLong` holds that now.
A recovery that loses marks is [NEW-KAFKA-40](bug-new-kafka-40.md).

**What is left.** [NEW-KAFKA-30](bug-new-kafka-30.md), [NEW-KAFKA-48](bug-new-kafka-48.md) and [NEW-KAFKA-60](bug-new-kafka-60.md). The fixes of [NEW-KAFKA-29](bug-new-kafka-29.md) and [NEW-KAFKA-47](bug-new-kafka-47.md) have since lowered the costs below.

**Tests.** `KafkajsRetryTest#itDoesInATopicOfSeveralPartitionsToo`, with kafkajs, and `#theNextGatewayTakesARetryOnlyWhereItsFirstTryWent`. Both fail without the fix.
`MovedRetriesTest` has six ways to lose an answer.

**Cost.** It falls on idempotent requests from a client without a name that have records without a key, for a topic of several partitions.

- Each takes two round trips, and a write of all the app's marks, at 36 bytes each. They are in a new topic, `MEMBER.brief-registers`, which keeps 30 minutes. A member that lets no app create topics must create it, or such requests get `POLICY_VIOLATION`.
- A retry takes up to as many tries as the topic has partitions, and kafkajs doubles its pause from 0.3 to 30 s. On its defaults it makes six tries in all, so with over five partitions the send fails. With more tries it fails after 10 minutes.
- A new request with the same records as one whose answer may have been lost is held up in the same way, and fails if the app has chosen another partition for it. So is the first that repeats one after a pause of 27 s, or after an answer that took over a second.
- An app has room for 4,096 marks, and the last request on each connection keeps its mark for 15 minutes. Further such requests wait.
