# OPS-1408: a second recovery kept the batches of a lost topic

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it showed.** Recovery 1 did without the only holder of a new topic. In recovery 2 that member supplied from its old folder, as the guide says. The plan showed no `LOSS`, and `rescue` found nothing given up. So 20 intact messages could be neither read nor rescued.

**Cause.** `RecoveryPlanner.isOfALostTopic` compared the governance height that a batch names with the kept height. The log's new branch had grown past it. A later topic's placement vouched for it in the same way.

**A first fix** had the planner compare with the height that the earlier recovery had kept. A model that read it saw that this would drop the first messages of a topic that exists, if they name a lost decision. It never went in.

**Fix.** Only the old folder's own governance log tells where the topic was placed. So `supply` leaves out a topic whose placement an earlier recovery gave up, and `rescue` then saves its messages.

**The missing `LOSS`.** After that fix the second plan still showed none, and neither had the first, which did without the only holder. So `enact` told nobody to rescue anything. Only reports and receipts could prove a loss, and the member had reported from an empty folder.
The same hid a lost branch of a topic that exists, and the damaged partitions of a folder that supplies without having reported.
A supply now ends with the last certificate of each log that its member's report does not claim. The planner takes it like a receipt, and also lists it if an earlier recovery gave it up.

**Cost and limits.** A supply has one more kind of part. A later plan can list a loss again that an earlier one has listed. A liar can still supply a lost topic's batches, and the holder must then rescue them with the first recovery's folder.

**Test.** `LostBranchTest#aSecondRecoveryBringsATopicsBatchesBackOnlyIfTheFirstKeptItsCreation`. For the `LOSS`, `RecoverCommandTest#aSecondRecoveryShowsWhatOnlyAnOldFolderProvesLost` and `RecoveryFromARottenDiskTest#whatIsSoundIsKept`.
