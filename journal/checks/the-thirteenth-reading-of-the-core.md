# The thirteenth reading of the core

This reading covered [the joint view change](../the-joint-view-change.md), and was made by a model that had written none of it. It took the part of two lying members who also hold retired keys.
**It found no fork and no loss, and one needless delay.** All but that find was by reading alone.

## The find

A follower that had started from its head took the leader's proposal of an inherited batch for a new batch, if that overtook the `NewView`. The two travel in different lanes. An inherited batch has no tags, so the follower refused it for good, and did not
prepare it once it had the base either. That cost a timeout and a further view, 1.1 s in the test, and could repeat. A refusal now binds only while the batch is not the view's base. The test is `JointViewChangeTest.evenIfTheBaseIsProposedBeforeItIsShown`.

## What was tried

| Attack | Why it fails |
|---|---|
| Give an honest committer a certificate with a late view for an early batch, so that it states a low height | That batch lies before the rekey checkpoint. The replica states nothing until it has the checkpoint, and by then the false lock lies below its head. A batch from the checkpoint on has a certificate of keys in use only. |
| State heights under a retired key, to a node that starts with an old roster | They are kept by key, and the node starts no view before q − 1 surveys have told it of the change. |
| Use the height of a member that committed and then lost its disk | It rejoins only once it has certified all that was committed with its help, and it states its head. While it is rejoining, the others show their locks, so it still gets its echoes. |
| Have a replica count itself, and then cut its power | It has signed nothing about that view, and its first vote or proposal follows the sync of the view. |
| Have a leader start one view twice, by a restart, a lost disk or letting go of a batch | The first leaves it in need of a renewal, and the second puts it in a higher view. A leader keeps its base until it has proposed. |
| After a recovery, start below a base that is only a lock, or on a lost head of the same height | The head must be as high as the base, and a head that is higher, a rival, or doubted keeps the replica silent. A dropped lock counts as height 0, which matters only for the old views. |
| Move a follower that has started to a lower base, with a `NewView` | It takes only a base above its head, which covers a quorum's locks, and only before any vote or proof in that view. |
| Have a height repeated once its sender is locked in the new view | That lock was prepared by replicas that had started earlier, so the proof goes by time as well as by view. |
| Hide a start among the steps that [no longer have a partition looked at](../a-bundle-at-a-time.md) | Every step does so while the view has not started, and a proposal that could not be prepared is tried again when it starts. |

A liar can have each honest member repeat one height a second for every idle partition whose view has no certificate. That is about 126 KB a second to each peer with 6,000 partitions (calculated), and was left.

**Not covered:** the detector, and how soon views change. Changes of keys and recoveries are still not in the Spin model.
