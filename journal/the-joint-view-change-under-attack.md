# The joint view change under attack

**Problem.** [The joint view change](the-joint-view-change.md) had been read only by its author, and the model had no changes of keys and no recoveries. Most earlier forks lay where two such mechanisms meet.

**The reading** took the part of two members that also hold retired keys. It found no way to start from a head below a commit.

| Try | Why it fails |
|---|---|
| A retired key states a low height. | `ByKey` forgets it. A replica that does not know of the change has not certified the rekey checkpoint, so that seat is still among the f. |
| Retired keys name a late view for an old batch, and so lower an honest lock. | Such a replica states no height. The anchor that the trick needs is itself a later commit, which a quorum's heights cover. |
| A head on a branch that a recovery lost is higher than the others' locks. | At or above the base's height it is known to be lost, and below it no view starts from the head. |
| A replica that has missed a recovery is shown a `NewView` with a lost base. | It does start from it, and may prepare that batch once it has learned of the recovery. But three of seven honest members must have known, to sign that view, so the batch gets four votes at most. |

Liars can still cost time. With a lock at two honest members, and their own heights shown to the next leader alone, they spoil that leader's start. That was known, and ends after f + 1 leaders.

**The model found what the reading had ruled out.** `heads.pml` lets a second seat begin to lie once the change of keys is complete. With four seats:

1. Two honest replicas vote COMMIT for a batch x that follows the rekey checkpoint. One of them lacks that checkpoint's certificate.
2. The retired key completes a `NewView` whose base lies below x. That replica and a third start from it.
3. All certify the checkpoint, so the change is complete. The fourth seat begins to lie, and votes COMMIT for x in the view that it has left.
4. It also helps the two to commit a rival of x in the new view.

The reading had argued that those who start the new view and those who commit in the old one are different replicas. But one replica can do both, in that order. The gap is in the older way to start a view, and not in the joint one.
In the code it breaks Lemma 2 but, by reading, gives no two certificates: no honest replica attests both batches (`Partition.agreesWithItsCommit`), which the model leaves out. One that had attested x would refuse the log for good.

**The fix.** A replica takes no `NewView` that rests on a retired key if its own lock outranks the base. The model is then safe in all 4.7 million states. `BaseBelowItsLockTest` shows the rule in the code.

**What the model cost.** Two heights with four seats, in any order, did not end within 5 million states. So that search begins after the checkpoint's votes. A first version let the thieves sign with the new key too, and forked at once.
Another forgot that learning of a recovery enters a view. Lost disks are not mixed with either, so that is left to the seeds.
