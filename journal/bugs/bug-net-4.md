# NET-4: two fault workloads ended with messages unacknowledged, on cores that were too slow for them

**How it showed.** At e44506e5, on crowded cores, `pile-up` (seed 91004, scale 0.4) and `lies-and-expiry` (seed 91003, scale 0.2) ended with NEVER_ACKNOWLEDGED. Both were flowing again when they ended.
On eight cores that gave about half of their speed, the first then held. The second failed again, with 20,037 messages unanswered. So it was open whether something was stuck, or only slow.

**What was run.** Each was run once, with the seed and scale that had failed. Nothing else ran on these cores but simulations at idle priority.

| Workload | Commit | Cores | Offered | Acknowledged | Longest delivery | Violations |
|---|---|---|---|---|---|---|
| `lies-and-expiry` | 9eaaaac1 | 8 | 55,478 | all | 10.7 s | none |
| `pile-up` | 9eaaaac1 | 8 | 96,558 | all, and all were read back | 13.8 s | none |
| `lies-and-expiry`, as a control | 297165e0 | 3 | 55,478 | 54,137 | | none |

Every fault of both workloads fired. The control starves the nodes on purpose: each got about 0.4 of a core, as in the first failure. Its `timeout` was 180 s in place of 45, so that a slow end could be told from none.
It had a backlog from its fifth second, and acknowledged nothing for over 30 s while two members flooded, two were cut off and one paused. But all was answered by second 150, which is 24 s after the last fault and within the workload's own limit.
Its other 1,341 messages ended in `RECEIPT_EXPIRED`, since their wait outlasted the retention of 20 s. The subscribers got as many deliveries as on eight cores.

**The cause.** A want of processors fits all that was seen: the workload holds where the cores carry it, and where they do not, its backlog clears unaided. The failure itself did not come back, so
this does not show whether one of the bugs that have been fixed since e44506e5 had a part in it.

**The fix.** None was made, and there is no new test. The workloads are the test, and are unchanged. That nodes which are short of CPU recover slowly is in the README.
