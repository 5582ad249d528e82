# NEW-KAFKA-74: a gateway that was cut off gave a running consumer an old end

It was what was left of [NEW-KAFKA-62](bug-new-kafka-62.md), and the author of that fix found it by reading.

**How it showed.** A gateway heard from no member, and others went on publishing. Its running consumers' fetches still gave the last high watermark that it knew, so an app that reads up to that end stopped early. Nothing was lost, and `endOffsets` was not affected, as it needs a quorum.

**Cause.** Once a quorum had shown the end, the gateway took what its subscriber had read for all that had come since. It did not tell a silent line from an idle partition.

**Fix.** While an app has consumers, the gateway asks each group that they read for one partition's end every second. If no quorum has answered for 3 s, `QuorumContact` has lapsed, and that counts like a pause in reading:
a fetch that would reach the old end gives the high watermark −1. After the lapse each end is asked for again, since the subscriber may not have caught up yet.

To ask only whether the subscriber hears from a member would miss a gateway that is cut off together with some members. To let every end lapse after a second would take a query for each partition.

**Tests.** `FreshOffsetsTest#norWhileItIsCutOffFromTheMembers`, on real processes, which fails without the fix. `#aRunningConsumerIsToldNoEndWithoutAQuorumAndIsToldItAgainAfterwards` shows that the end comes back. `QuorumContactTest` has the timing.

**Cost.** One or two queries of a quorum a second, for each app and group with a consumer. An end can still be 3 s old when a line is cut. In an outage a running consumer that is to stop at the end waits, as a new one does.
After a lapse a connection asks for at most 200 ends a second on average, so with 6,000 partitions it may wait 30 s for one.
