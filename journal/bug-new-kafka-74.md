# NEW-KAFKA-74: a gateway that is cut off gives a running consumer an old end

This bug is open. It is what is left of [NEW-KAFKA-62](bug-new-kafka-62.md), and the author of that fix found it by reading.

**How it shows.** A gateway hears from no member, and others go on publishing. Its running consumers' fetches still give the last high watermark that it knew. An app that reads up to that end stops early. Nothing is lost, and `endOffsets` is not affected, as it needs a quorum.

**Cause.** Once a quorum has shown the end, the gateway takes what its subscriber has read for all that has come since. It does not tell a silent line from an idle partition.

**What was weighed.** Nothing was built. To let every end lapse after a second, as those of a paused connection do, costs each connection up to 200 queries of a quorum a second. With no fault, a consumer of 6,000 partitions would then be told "unknown" for 29 s in 30.
A better fix would ask only whether the subscriber still hears from the members.

**Test.** `FreshOffsetsTest#norWhileItIsCutOffFromTheMembers`, which is marked as expected to fail.
