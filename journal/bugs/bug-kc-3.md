# KC-3: two kinds of reader of one name each processed every message, with no error

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** A lone reader, a shared group and Kafka consumers could all run under one name.

**Cause.** They shared positions, and a shared group took any other write for a peer's.

**Fix.** A native reader now [replaces only its own position](../one-way-to-resume.md). Whichever saves second in a partition gets `FENCED` until it resumes again, and a group subscriber leaves.

Both still got the messages up to that first save. This page then said that nothing more could be done for a lone reader. [A second check](../checks/second-checks-of-changed-tests.md) showed that the argument holds only for one that is cut off.

**A shared group and Kafka's members** now keep out of each other's way, by a `RollCall`. The gateway gives a member no offsets while a shared group of that name renews its leases in the topic. A subscriber that joins a name which the gateway has met asks through a register, and fails with `FENCED` if the gateway answers that its consumers read the topic.
A mark in the table would have outlived a dead gateway, and a beat would have cost every app a write every few seconds.
This cannot be whole either. A Kafka consumer goes on fetching while its gateway has no quorum, as P5 allows, and that gateway cannot answer. Two that begin within the same round trip can also miss each other. The fence of the saves remains for both cases.

**A lone reader** now has an entry in the register of the shared group's leases, which holds every partition (`LoneLease`). The gateway and the subscribers already heed that register, and its compare-and-set settles a race between native readers.
All lone readers use one ID there, so a restart takes over at once. Before it enters, the reader calls the gateway's roll, and watches any subscribers' entries until they change or lapse.

The entry at first held only the partitions that the topic had, so a subscriber of the previous release took any that was added. It now holds all 10,000 that a topic can have, which `GroupAssignmentTest#aLoneReadersEntryAlsoHoldsThePartitionsThatAreAddedLater` shows.

A roll call for lone readers lost against that. Each would have asked a quorum every 2 s, and every newcomer would have waited for silence, even after a clean stop.

**What remains.** P5 lets a lone reader read on from a single member. One that is cut off cannot hear of a newcomer, and looks dead to it. Either both read, or nobody may ever follow a reader that has died. It is stopped once it is back.
A consumer that assigns itself is no member of its group, and its fetches name none. Its questions and commits look like those of a tool that resets offsets, which must work beside a reader.
[A second check](../outside-the-promises.md) found that Kafka's own broker lets it read beside a group's members too, so that case is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves), and its test passes.
A member that sets its own offsets never asks for any, and that question is where members wait. It would have to wait for its assignment instead, which would hold up its group's other topics too. That was not tried.

**Tests.** In `GroupSubscriberTest`, the five from `#aLoneReaderIsRefusedWhileASharedGroupOfItsNameReads` on. In `FencedReaderTest`, `#aResetStopsASubscriberThatSharesTheTopic` and the next four, of which the last is marked for what remains.
`ReaderWithoutALeaseTest` has a lone reader that resumes beside a shared group because it cannot reach the leases. It fails without the fence of the saves.
The marked one at first failed for a wrong reason: its consumer began at the end, and the test timed out.

**Cost.** A gateway with consumers asks a quorum one more question every 2 s. Under a name that Kafka's consumers have used, a native reader takes two writes and up to 6 s longer to start, and its app one more publisher ID.
A lone reader writes a brief register every 6 s for each topic, under a further ID. Its `close` waits for one more write, and its `resume` for 8 s if those registers' nodes are down. Another kind follows a dead one only after 22 s.

**The rest was fixed later,** by [a lease for every kind of reader](../one-lease-for-all-readers.md), which replaced the roll call. `OneKindOfReaderTest` has the starts at the same moment, the member that never asks for its offsets, and the lone reader that is cut off.
