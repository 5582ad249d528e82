# KC-3: two kinds of reader of one name each processed every message, with no error

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** A lone reader, a shared group and Kafka consumers could all run under one name.

**Cause.** They shared positions, and a shared group took any other write for a peer's.

**Fix.** A native reader now [replaces only its own position](../one-way-to-resume.md). Whichever saves second in a partition gets `FENCED` until it resumes again, and a group subscriber leaves.

**What remains.** Both get the messages up to that first save, as at any takeover. To refuse the join would make a lone reader wait for a dead one, which has no lease.

**Tests.** `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGoOn`, and `FencedReaderTest#aResetStopsASubscriberThatSharesTheTopic`.

**Cost.** None.
