# KC-3: two kinds of reader of one name each processed every message, with no error

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** A lone reader, a shared group and Kafka consumers could all run under one name.

**Cause.** They shared positions, and a shared group took any other write for a peer's.

**Fix.** A native reader now [replaces only its own position](../one-way-to-resume.md). Whichever saves second in a partition gets `FENCED` until it resumes again, and a group subscriber leaves.

**What remains.** Both get the messages up to that first save, as at any takeover. `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGetAMessage` shows that.

It cannot be closed for a lone reader. P5 lets one read on from a single member, so one that is cut off from a quorum cannot hear of a newcomer, and looks dead to it. Either the newcomer starts and both read, or nobody may ever follow a lone reader that has died.
The other two kinds have leases, but in two topics that may lie in different groups of nodes. A newcomer could look for the other kind's lease. It would then have to wait whenever those nodes are down, which would spread [HIST-204](bug-hist-204.md) to every reader. That was not built.

**Tests.** `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGoOn`, and `FencedReaderTest#aResetStopsASubscriberThatSharesTheTopic`.

**Cost.** None.
