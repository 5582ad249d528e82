# OPS-1408: a second recovery kept the batches of a lost topic

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it showed.** Recovery 1 did without the only holder of a new topic. In recovery 2 that member supplied from its old folder, as the guide says. The plan showed no `LOSS`, and `rescue` found nothing given up. So 20 intact messages could be neither read nor rescued.

**Cause.** `RecoveryPlanner.isOfALostTopic` compared the governance height that a batch names with the kept height. The log's new branch had grown past it. A later topic's placement vouched for it in the same way.

**A first fix** had the planner compare with the height that the earlier recovery had kept. A model that read it saw that this would drop the first messages of a topic that exists, if they name a lost decision. It never went in.

**Fix.** Only the old folder's own governance log tells where the topic was placed. So `supply` leaves out a topic whose placement an earlier recovery gave up, and `rescue` then saves its messages.

**Limit.** The second plan lists no `LOSS` for it, since the first recovery lost it. A liar can still supply such batches, and the holder must then rescue them with the first recovery's folder.

**Test.** `LostBranchTest#aSecondRecoveryBringsATopicsBatchesBackOnlyIfTheFirstKeptItsCreation`.
