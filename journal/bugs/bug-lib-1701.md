# LIB-1701: a gateway's restart stops a native reader of another topic

**Found by** a model that tested the fixes of groups on real processes and had not written them.

**How it showed.** A running lone reader stopped with `FENCED` after an outage of 35 s in which the gateway restarted. The Kafka group of its name read only another topic.

**Cause.** It is what is left of [LIB-1601](bug-lib-1601.md). A new gateway answers the roll call with "any topic" until the group's first assignment, and a reader whose lease has lapsed calls the roll again.

**At first no fix was tried.** The claim could list each group's topics. To ignore that answer in a running reader would let both kinds read if they do share the topic.

**Marked test.** `GroupThroughFaultsTest#butNotOneOfAnotherTopic`.

**Fix.** With [a lease for every kind of reader](../one-lease-for-all-readers.md), the next gateway reads which topics each group has. The marked test passes, as `#aConsumerThatIsAwaitedKeepsNoReaderOutOfAnotherTopic`.
