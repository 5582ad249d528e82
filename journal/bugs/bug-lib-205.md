# LIB-205: a publisher's messages were logged out of order

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** An encrypted topic grew while its publisher was cut off for 9 s. The new partition held messages 32 to 59 and then 0 to 31.

**Cause.** A message could wait in two queues, for its partition and for the lease on its key. One that left the first went to the end of the second, behind later ones.

**Fix.** Each message is numbered when it is accepted, and a topic's queue is kept in that order.

**What else was considered.** One plain queue for each topic. Then a message for a partition that does not exist would hold up all others while group 0 is down.

**Tests.** `EncryptedTopicTest#messagesThatWaitForAnAddedPartitionAndThenForTheLeaseKeepTheirOrder`.

**Cost.** Eight bytes for each waiting message.
