# KC-12: one user's requests could exhaust the gateway's heap

**Found.** A model that read the documents and the code found it.

**Cause.** A produce request of 16 MiB could hold millions of empty topics, which were counted only after they had been parsed. And up to 256 answers could wait uncharged on each connection.

**Fix.** `BoundedReader` ends the parsing early, for every request that Kafka's parser puts in a table. A bound on the count alone was not enough: 65,000 equal names kept Kafka's parser busy for over six minutes, so repeats have a lower one. An answer that has to wait is charged to its user. A request whose answer can be large pays a deposit of 1 MiB if others are ahead of it, or waits for those. Before that, one connection could have 256 lists of all topics built at once.

**Cost.** A connection has about 16 such requests worked on at once. Still uncharged are each connection's next answer while it is built, the library's buffers and the tables of groups. The processor is not shared out, and names that are chosen for their hashes may be as slow to parse.

**Test.** `KafkaConnectionTest`.

What is left has a marked test there too.

**An attempt at the rest.** In a draft every such request paid the deposit, or waited for it. On a gateway with a heap of 400 MB, 3,000 connections then asked at once for a list of 3,000 partitions. The heap held with the draft and without it, and a further client of that user waited 3.3 s in place of 1.1 s. That was one run of each.
So the draft showed no gain, and it leaves a user without spare memory unanswered. It was dropped. Sharing out the processor has not been tried.
