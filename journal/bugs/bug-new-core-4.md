# NEW-CORE-4: after a recovery, retired keys forged a message

**How it showed.** In a test, written after reading the fixes of [FORK-2](bug-fork-2.md) and [REC-2](bug-rec-2.md). Three changes of keys were complete, and the old keys had leaked. A recovery then lost a partition's
rekey checkpoints. Two liars sent a made-up lock in the new views, and honest members certified a message that nobody had sent. A made-up `NewView` for a view of recovery 1,000 silenced the partition.

**Cause.** A replica that is up to date honours retired keys in a partition until it has certified a batch from after their retirement. That is safe only while a complete change has its rekey checkpoints, and a recovery can lose them.

**Fix.** `RecoveryBases` states the last epoch that had brought a new key into the group. A replica takes no lock or `NewView` in that recovery's views, or later ones, that rests on a key retired by then. The proof of a base
from before may still hold one. A peer that states a recovery which the replica does not know no longer helps to make it up to date.

To demand more than f keys in use was rejected. With one leaked key, the liars and two honest members could still have started a view that passes over a commit.

**Test.** `LostRekeyCheckpointTest`. Both cases failed before the fix. The planted bug `retired-keys-honoured-after-a-recovery` is the old rule.

**Cost.** `RecoveryBases` has 4 bytes more. An authority whose roster lacks the group's last change of keys now always arrives at another plan than the others, which `sign --check` shows.

**Second reading.** `MissedRecoveryTest` now covers the node that does not know the recovery. With that guard taken out, a made-up `NewView` silences the node and the test fails.
