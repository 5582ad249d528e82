# GW-402: kafkajs stays with a frozen gateway

This bug is open. A model that worked on the gateway found it, by taking five Kafka libraries through a cluster's faults.

**How it shows.** With the holder frozen, kafkajs 2.2.4 moved no record in over four minutes, with logins and without. The other four libraries went on.

**Cause.** By its log, kafkajs keeps a connection whose requests time out, and sends its retries and its questions for metadata there too. A frozen process cannot close that connection, and no other gateway is asked.

**What was weighed.** With more brokers listed it might ask another, but [it must see only one](bug-gw-201.md), or it doubles records.
By its source, it moves to another of its addresses only when a socket fails, and the kernel of a frozen process accepts new ones too. So neither a login that expires nor a socket option helps. Only another process that kills the frozen one does.

**Test.** `FrozenHolderTest`, which is marked as expected to fail.

**An attempt.** The kernel can be that other process. In a draft, each gateway of a cluster kept putting off a POSIX timer that would kill it after 45 s. The marked test then passed.
It was not kept. The guide promises that a gateway which wakes stands by, and this one would be gone unless something restarts it. Several tests wake a holder after a wait that has no such bound. Nor would it help on a paused machine, or with the consumer that stops. It may be right together with a service manager.
