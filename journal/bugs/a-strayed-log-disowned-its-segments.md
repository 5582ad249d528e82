# A strayed log disowned its own segments

**How it showed.** Mixed seed 20200411 broke `RECOVERY_KEEPS_WHAT_WAS_SYNCED` on 22956aa89. A node with a sound disk and a sound object store reported a batch as damaged.
It had gone through recovery 1, and had been left out of recovery 2, which gave up its head.

**Cause.** A segment from before a log's last recovery counts only if the recoveries since have kept it. The store knew only the latest recovery, and one that has given up the head says nothing about what leads to that head.
So the node refused all its segments from before recovery 1. Nothing was deleted, and no wrong batch was served. But such a node may hold the only copy of lost batches, and could not show its whole log.

| Option | Verdict |
|---|---|
| Judge by the earlier recoveries that the latest one lists | It lists only those that its own bases descend from, so this fails after a recovery from older backups. |
| Follow the hashes down from the disk | It is exact, but fetches every segment's directory before the first read, and ends at a damaged one. |
| Keep the last recovery that kept each log's head | Chosen. The state file gains a list, which is left out until a group's second recovery. |

**Test.** `ColdFolderTest.aLogThatLaterRecoveriesGaveUpStillReadsItsSegmentsFromBeforeAnEarlierOne` reads before and after a restart. The planted bug is `strayed-log-forgets-its-branch`.
