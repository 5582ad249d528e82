# OUT-1: a native reader waited for a committed offset beyond the end

**Who found it.** A model that tried other brokers' bug reports on the product and had not written it.

**How it showed.** The offset 100 was committed in an empty topic. A native reader of that group printed 50 of the next 150 messages, and said nothing.

**Cause.** A bare offset was believed although the log had never reached it.

**Fix.** `StartFinder` compares every offset that came through the gateway with the end that a quorum shows. One beyond it counts as an expired position does: the reader takes its other start with the warning `NOT_IN_THE_LOG`, or fails if that start is the end.

**What was weighed.** The gateway could refuse such a commit. But Kafka takes it, and tools rely on that. So once the log has passed the offset, it is the group's position for every kind of reader, as on Kafka.

**Tests.** `SavedPositionsTest#aCommittedOffsetBeyondTheEndIsNotWaitedFor`.

**Cost.** One question for each partition in which a native reader goes on from a Kafka commit. It fails with `UNAVAILABLE` if that partition's nodes do not answer.
