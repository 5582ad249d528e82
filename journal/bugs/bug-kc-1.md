# KC-1: a group that has moved from Kafka can skip its unread records

**Who found it.** A model that [ran MirrorMaker](../kafkas-toolbox.md).

**How it showed.** A group with Kafka's default `latest` passed 500 unread records.

**Cause.** MirrorMaker copies no offset for a group that is far behind, so the group looks new.

**Fix.** An earlier reading held that nothing tells such a group from a new one. That was wrong: MirrorMaker describes each of the old cluster's groups at the gateway, under a client ID that ends with `|checkpoint-target-admin`, whether or not it can copy an offset.
The gateway stores that as a `TableNote`, and likewise which topics a connector's producer writes. A moved group without an offset in such a topic is given its start.
To do so for every group in a copied topic would have sent new groups through the whole history.

**Tests.** `ResumedOffsetsTest#aGroupThatMirrorMakerHasMovedReadsTheCopiesFromTheirStart`, which fails without the fix, and the group `behind` in `tools/kafka-programs mirror`.

**Cost.** One write for each moved group and copied topic. A moved group also gets the start of a copy that it had never read. A MirrorMaker with other client IDs is not recognised.
