# GW-17: a dry run of CreateTopics approved what would be refused

**How it showed.** `validateOnly` succeeded for a topic in another member's namespace.

**Cause.** The dry run asked only whether the name existed, and took any error for "no".

**Fix.** It applies `TopicCreationRules` to the governance log, as a quorum shows it. Without a quorum it times out.

**Test.** `GatewayTest#aDryRunOfCreatingATopicSaysWhatWouldHappen`.

**Cost.** None.

**Second reading.** On real processes a dry run and the real request got the same answer in 18 cases, among them bad and reserved names, counts of partitions, retentions, and 300 topics at once. Topics that exceed a limit only together were approved: see [NEW-KAFKA-12](bug-new-kafka-12.md).

**Without the fix.** With it reverted, the test failed: the dry run approved the topic in another member's namespace.
