# CON-6: a recovery dropped certified messages that an honest member supplied

**How it showed.** Some batches of the governance log were lost, and an honest member's lock named them. The plan then kept nothing of what that member supplied, and the member could not sign.

**Cause.** The planner passed over a member's whole holding in a partition if its lock, or its last supplied range, named more of the governance log than was kept. Such a base would have wedged the partition.

**Fix.** The rule now applies only to a topic that is itself lost, whose batches nobody could read. To judge the lock and the ranges apart would still have dropped acknowledged messages that name a lost height. Such a base does no harm now that the log
[grows back](bug-con-5.md), and that a [lost revocation](bug-fork-6.md) doubles nothing.
A topic counts as kept if it has a floor, if any of its batches names a height that is kept, or if a report proves that the kept log places it or a later topic.

**Tests.** `LostDecisionsTest#aLockThatNamesLostDecisionsDoesNotCostItsHolderWhatItSupplies`, and `#aFirstMessageThatNamesLostDecisionsIsKeptIfItsTopicIs`.

**Cost.** A report of group 0 carries the proof of its node's last placement.

**Second reading.** By reading only. A liar cannot make an honest member's topic count as lost, as it can only add proofs. Nothing was found.
