# Which levels run, and how a rule asks for its level

**Problem.** The release ran levels 2, 3 and 4. Level 2 could only be met by an exchange that had skipped a vote, but every rule for a new batch had a branch for it, and four test classes ran twice.
Thirty more branches compared a level's number, and none said which rule it meant.

**Decision.** No batch is begun below level 3, and no connection speaks less. An exchange of level 1 or 2 logs its upgrade with one checkpoint of the governance log, as one of level 1 always did.
What judges only new batches has lost its branches: the budget of rows, the life of an ID, app-wide IDs, the registers' allowance, watched time, and the length of a lease.
What replays old logs keeps them, and asks `LevelRule` by name.

| Option | Why not |
|---|---|
| Keep running level 2 | It spares one stop to an exchange that never voted. That exchange can also vote first, with the previous release. |
| Refuse a folder of level 2 | What users stored must open. |
| Give the disguised facts named fields at once | `CommitFacts`, `TableNote` and the traces of consumers are shared with gateways of level 3, which run until the vote. Both layouts would have to be written, so it waits for the new shape of the gateway's offsets. |

**What it costs.** Level 3's rules come without a vote. If an exchange of level 2 that runs the previous release is upgraded node by node in spite of the guide, old and new nodes refuse each other's proposals.
It stalls while neither kind has a quorum, and goes on once the new ones have. That is reasoned, and was not run.

**The test that needed care.** Records are aged by their dates at level 2, and by watched time from level 3. The step between them could trim a record early, and `AgesAtTheVoteTest` checked it by running level 2 and voting.
Its cases now start from a log that `LevelTwoLog` writes, with the same limits.
