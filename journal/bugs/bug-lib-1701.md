# LIB-1701: a gateway's restart stops a native reader of another topic (open)

**Found by** a model that tested the fixes of groups on real processes and had not written them.

**How it showed.** A running lone reader stopped with `FENCED` after an outage of 35 s in which the gateway restarted. The Kafka group of its name read only another topic.

**Cause.** It is what is left of [LIB-1601](bug-lib-1601.md). A new gateway answers the roll call with "any topic" until the group's first assignment, and a reader whose lease has lapsed calls the roll again.

**No fix has been tried.** The claim could list each group's topics. To ignore that answer in a running reader would let both kinds read if they do share the topic.

**Marked test.** `GroupThroughFaultsTest#butNotOneOfAnotherTopic`.
