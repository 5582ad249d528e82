# KC-1: a group that has moved from Kafka can skip its unread records

**Who found it.** A model that [ran MirrorMaker](../kafkas-toolbox.md).

**How it showed.** A group with Kafka's default `latest` passed 500 unread records.

**Cause.** MirrorMaker copies no offset for a group that is far behind, so the group looks new.

**Fix.** An earlier reading held that nothing tells such a group from a new one. That was wrong: MirrorMaker describes each of the old cluster's groups at the gateway, under a client ID that ends with `|checkpoint-target-admin`, whether or not it can copy an offset.
The gateway stores that as a `TableNote`, and likewise which topics a connector's producer writes. A moved group without an offset in such a topic is given its start.
To do so for every group in a copied topic would have sent new groups through the whole history.

**Tests.** `ResumedOffsetsTest#aGroupThatMirrorMakerHasMovedReadsTheCopiesFromTheirStart`, which fails without the fix, and the group `behind` in `tools/kafka-programs mirror`.

**Cost.** One write for each moved group and copied topic. A moved group also gets the start of a copy that it had never read.

**Other client IDs.** Those were not recognised at first. Every MirrorMaker that moves groups asks for the topic `CLUSTER.checkpoints.internal` when it starts, so `MovedGroups` stores that client's ID, and counts the groups that are described under it as moved.
Topics whose names begin with `CLUSTER.` then count as copies. So does every topic, if no producer has been known to copy.
The tests are `#alsoIfItIsAnEarlyReleaseThatNamesNoAdminClient` and `#alsoIfItsClientsHaveOtherNames`. The second was the marked test, and has gained the request for that topic: without it, its client sends just what an operator does who describes a new group.
This errs towards reading again. Kafka's own tools have the ID of an early MirrorMaker, so after a move by one, a group that an operator has described reads the copies from their start wherever it has no offset.
