# NEW-KAFKA-29: in a topic of over five partitions, a lost answer made a default kafkajs producer's sends fail

**How it showed.** A tester of the clients found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). Records had no key, and one answer was lost. That send failed after about 10 s,
and so did each later one that was dealt to its partition, until the producer was restarted. Nothing was lost or doubled.

**Cause.** On its defaults kafkajs makes six tries, and so never came round to the first try's partition. It then kept that partition's used number for its next record.

**Fix.** kafkajs deals in the order in which the metadata lists the partitions, and asks for that list again after a refusal. `Deal` finds by how much the refused try is shifted from the first,
and `PartitionOrder` turns the list in that connection's next answer so that the next try lands where the first did. The marks still decide what is taken, so a wrong turn costs a try and no data.

The list is never turned for a topic in which the connection has sent a record with a key, since an app's own partitioner might place keys by position in it.

**What is left.** [NEW-KAFKA-60](bug-new-kafka-60.md).

**Tests.** `KafkajsRetryTest#andInOneOfMorePartitionsThanItMakesTries`, with kafkajs, and `MovedRetriesTest#theTryAfterARefusalComesToThePartitionsOfTheFirst`. Both fail without the fix.
The second replaces a test whose client never asked for the list.

**Cost.** A refusal costs a search of up to a few milliseconds. The hash of a layout has changed.
