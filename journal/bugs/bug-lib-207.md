# LIB-207: an outage failed a default publisher's message to an added partition

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** After a cut of 40 s the first message failed with `UNAVAILABLE`, and the next 19 were logged.

**Cause.** The wait for a partition had the deadline of a request, while the wait for a topic has none.

**Fix.** Sends and seeks wait without a deadline. A delivery timeout still withdraws the message.

**Tests.** The case of 40 s in `EncryptedTopicTest#messagesThatWaitForAnAddedPartitionAndThenForTheLeaseKeepTheirOrder`.

**Cost.** None.
