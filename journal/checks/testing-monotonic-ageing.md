# Tests of the fixes of disks, trims and cold history

All runs were on commit 17dabbfb3, with four members as real processes. A CI that overran left 24 minutes for them. No later fix was tested.

| Fix | What was done | Outcome |
|---|---|---|
| 2a43c5924, KB-9 | Six topics ran under load for 430 s, through 68 leaps of all wall clocks (696 s in all), 11 kills, a bare quorum and a restart of all. | Nothing was trimmed early, and no send failed. A retention of 150 s kept messages for up to 394 s, which the stated minute for each restart covers. |
| The same | A node was frozen while more than the limit by size was published, and was thawed after 150 idle seconds. Another member then stopped. | The slowest of 280 messages took 1.6 s. |
| 2ad2a4a97, 12584bb0d, OPS-408 | Its script was run once. | Right: 4,328 of 4,328, and no holes. |
| 2464e0162, OPS-404 | Six recoveries from two stores with lost or rotten objects. | Four kept all 668 messages, and two of those took three rounds of `supply`. The others showed STORE-801 and STORE-802. |
| 766f8798c, STORE-213 | Its script was run once. | Right: trimmed 11 s after the cut. |
| 067387cc7 (STORE-214), f5179c93c, 9ec7c1316, b99354adb (OPS-501) | Read. | Not tried. |

## Finds

- STORE-801: one missing object of the stored governance log loses whole topics. It showed once in each of two forms, and both controls passed. The script's switch `TWO_STORES` was not itself run.
- STORE-802: a missing segment below the trim point loses the whole partition. It showed in 2 of 2 runs, and the control passed.

## Runs without a verdict

- OPS-404's script exits 2. It demands that the first `supply` exits 0, and the fix takes a second round.
- OPS-407's script exited 2, because a node's port was in use. It was not run again.
- OPS-405's script damages the object `inventory`, which no longer exists, so only its control was run. That kept 100 of 100.
- A test of the vote for level 3 was stopped for lack of time.
- The scripts of KB-9, STORE-205, STORE-206 and STORE-211 were not run.

## Leads, from reading

- A partition's first watched checkpoint takes back the stride of the retention by age. With an unlimited retention, or a least age below that stride, that starts all ages anew. The changelog says that the vote adds up to a 32nd.
- A damaged `*.roster` beside the keys or the mark seems to stop a node's start, although its data folder has a good one.
- `StrandedHistory.ends` passes over a whole last segment if only its last block is damaged.

One more was seen in the runs: for a gap in cold history, `supply` advises rebuilding the data folder's index, which cannot help.
