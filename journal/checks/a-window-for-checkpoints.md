# A window for checkpoints

## The problem

Mixed seeds now and then had an honest leader accused while the clocks were seconds apart. `781009 --mixed --growth --rosters` at commit 549a30fdb showed why. The clocks were 11 to 16 s apart, and a liar withheld its votes.
Three leaders each had a checkpoint of a brief topic with four PREPAREs, since two honest voters refused its date. Nothing waited in those partitions, so one of the rounds stayed for 10 s.
Each filled its leader's window, which that seed had made small, and those three proposed no record anywhere else. A real window has 16 MiB and 2,048 rounds, which thousands of such partitions could fill too.

## The options

| Option | Why it lost or won |
|---|---|
| The leader withdraws a checkpoint that has no quorum | That takes a view change in each such partition, again and again while the clocks differ. |
| Checkpoints do not count | A leader could then exceed what its followers hold on its word. |
| They do not count up to some size | Further checkpoints would fill the window all the same. |
| They have a window of their own | Chosen. It has half the bytes and half the rounds, so both together stay within a follower's allowance. A checkpoint that finds it full waits, and records go on. |

In `RefusedCheckpointsTest`, messages of another topic were not acknowledged within 100 ms before, and are now. That seed itself means something else after any change of timing.

## What is left

Records that were pipelined behind a refused checkpoint still counted, and a checkpoint that somebody waited for could wait behind refused ones. That became [KB-21](../bugs/bug-kb-21.md).
