# A checkpoint that no leader lasted for

This is KB-13. It broke P8. Mixed seed 24003096 broke `PROGRESS` on the product of 489570aa3.

**What happened.** Three of ten members lied, on long links. A topic's creation was logged at 102 s. The governance log grew by 69 batches in the next 106 s, but no honest leader proposed the checkpoint that places the topic, so it could not be used.

**Cause.** `CheckpointSchedule.mayPropose` lets records go first for the first 3 s of a leader's term. Honest leaders proposed in 62 views in that time, and in none for longer than 1.9 s.
The liars' app kept sending slices with bad tags, which is probably what ended each view. The same wait holds back every other partition's checkpoints, and so its trims.

**A trial.** In a copy, the governance log skipped that wait from height 26 on, if `Checkpoints.isCalledFor` held. The seed then passed. That is no tested fix: the wait is there for a checkpoint that brings each leader down, and records would then starve.
A fix must let the two take turns.

**Fix.** If a leader falls within the wait while a checkpoint is due, the next one proposes the checkpoint first, and the one after it waits again. A checkpoint that brings its leader down does so later than that, so records then go first in every term, as before.
Somewhere two honest leaders follow each other, so the liars cannot take all the turns of one kind.

**Test.** `WithheldCheckpointTest.aCheckpointIsMadeThoughNoLeaderLastsThreeSeconds`. The seed has meant something else since level 3.
