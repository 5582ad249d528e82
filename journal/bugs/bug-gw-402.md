# GW-402: kafkajs stays with a frozen gateway

This bug is open. A model that worked on the gateway found it, by taking five Kafka libraries through a cluster's faults.

**How it shows.** With the holder frozen, kafkajs 2.2.4 moved no record in over four minutes, with logins and without. The other four libraries went on.

**Cause.** By its log, kafkajs keeps a connection whose requests time out, and sends its retries and its questions for metadata there too. A frozen process cannot close that connection, and no other gateway is asked.

**What was weighed.** Nothing was built. With more brokers listed it might ask another, but [it must see only one](bug-gw-201.md), or it doubles records.
By its source, it moves to another of its addresses only when a socket fails, and the kernel of a frozen process accepts new ones too. So neither a login that expires nor a socket option helps. Only another process that kills the frozen one does.

**Test.** `FrozenHolderTest`, which is marked as expected to fail.
