# Checking the first fixes of level 5

Several models fixed bugs side by side on one machine of 8 cores, while others tested. This page has the runs on their merged work, and what was left out.

## The check

| Run | Commit | Result |
|---|---|---|
| The small part, on crowded cores | 4ddbb000e | It was stopped after 76 jobs and 23 minutes, because it kept the fixes from being built. It had found a warning of the linter, a stale planted bug, a test that had missed the new lowest level, and a wrong command in a new test. |
| The large part, on 32 cores | 4ddbb000e | 236 tests passed, and 3 failed. The made-up next release and the release's archive had both missed level 5. The third was [`spam`](../bugs/bug-new-progress-9.md). |
| The large part | 6c684538e | 224 tests passed, and 4 failed. `DeployGuideTest` failed by a slip in the mend of the archive, and its 13 tests passed on 56597729d. Two jobs of `spam` and [`bare-quorum`](../bugs/bug-kb-15.md) still fail. |
| The small part, alone on 8 cores | 6c684538e | 4,720 tests passed in 36 minutes, and 2 failed. `StartCacheTest` met the same slip. `RecoverySignKnowsOfAddedGroupsTest` still demanded the bug KN-48, and a model that had not written its stricter form checked that. |

Both stories pass or fail by their seeds. On 0f2f60535, 3 of 24 seeds miss the one and 5 of 14 the other. Any change of the batches' bytes draws those lots anew. Their tests were not changed.

## What the fixes cost the main job

Seven nodes on 32 cores carried 50,000 messages a second in 6,000 partitions, in memory and with read-back, by the command of [performance.md](../../docs/performance.md#on-one-machine) with 50 s in all. The two commits ran in turn.
Every run had 2,160,297 messages acknowledged and 8,641,188 delivered, and no violation.

| Round | 0f2f60535: p99, and the wait for the host's cores | 6c684538e |
|---|---|---|
| 1 | 1.34 s, 616 s | 3.33 s, 714 s |
| 2 | 13.8 s, 728 s | 98 ms, 216 s |
| 3 | 64 ms, 106 s | 62 ms, 64 s |

The host was busy, and its waits decide these figures. They show no cost, but would hide a moderate one. The medians of the CPU time were 1,629 and 1,655 s. With the data in memory they say nothing of the further write that [KN-51](../bugs/bug-kn-51.md) adds to each sync on a disk.

## Seeds, faults and scripts

These ran once each on 8 cores, on the product's code of 6c684538e.

- Of the 120 fresh mixed seeds from 55386000 on, 119 passed. In 55386098 the simulator itself stopped, because it named its copies' mirrors after a member that had left. That is mended.
- `pause.yaml` and `liars.yaml` ran side by side at 2,500 messages a second, each on seven nodes, with read-back. They had 359,039 and 557,639 messages, none unanswered or undelivered, and no violation. The cores were full, so their delays say nothing. A first try of each was cut off by too short a limit on its time, and gave no verdict.
- Twelve of the bugs' scripts found the product right: OPS-301, OPS-302, OPS-304, OPS-305, OPS-307, GW-301, GUEST-301, LIB-301, LIB-302, OUT-307, PROOF-301 and PROOF-305. Most others had run on earlier commits.

## What was not done

- The promise check did not run, nor did a resize from 4 to 7 members and back.
- The whole check did not run again after its last mends. The formatter, the linter and the tests that had failed in the small part did, and passed.
- About half of the new tests were not seen to fail without their fixes. For those the evidence is the script that showed the bug.
- The planted bugs whose lines changed were only planted, and not run.
- The gateway's fixes of late retries and of profiles, and the fixes of KN-40, KN-49, KN-51, OPS-2401, OPS-2404, OPS-2407, LIB-2402 and LIB-2403, had no attempt to break them. `anchor` and `audit` were only read.
- Two cases of `SleeperInATrimmedPartitionTest` are narrower than they were, since their old bytes equal the retry of [KN-20](../bugs/bug-kn-20.md). What they no longer demand is GW-2506 in the known issues.
- Most bugs in the tables of the known issues have no marked test.

## What went wrong in the work

Nine models shared four places for builds, and the queue was not in order. The fixes of periods waited for half an hour, and their last commits were tested least. A mend of the release's script was committed without a run, and broke two tests.
