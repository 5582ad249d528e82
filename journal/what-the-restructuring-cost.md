# What the restructuring cost at the peak

**Problem.** After [the moves and renames](moving-and-renaming.md), `peak.yaml` took 7% more CPU in the brokers and 6% more in the clients, on a noisy host and for no known reason.

**Result.** The brokers' difference is in the replica's thread, and **most of it is still there**. In the quiet runs the brokers' CPU and the delay are now level within the noise.
But the replica's thread still takes 12 to 15% more (before: 13 to 28%), and the clients 3 to 4% more. Nobody has found the clients' share.

## The runs

All are `./tally bench workloads/peak.yaml --scale 0.08 --share-verification --skip-read-back`, old and new in turn, on a virtual machine of 32 cores that ran nothing else
but shared its host. Old is `33091275`. The replica's threads are those of all seven nodes, user and kernel time, from second 20 to 78.

| First series: new is `8a303c17` | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Delivery p50, ms | 22.5 | 21.6 | 20.7 | 22.5 | 26.1 | 1,573 |
| Delivery p99, ms | 69 | 34 | 34 | 39 | 926 | 25,952 |
| Brokers' CPU, s | 975 | 977 | 925 | 1,022 | 1,034 | 1,049 |
| Of that, the replica's threads | 149 | 169 | 138 | 177 | 156 | not read |
| Clients' CPU, s | 428 | 433 | 417 | 448 | 470 | 445 |
| Leader changes | 0 | 0 | 0 | 0 | 20 | 2,725 |
| Waiting for the host's cores, s | 15 | 3 | 3 | 17 | 31 | 57 |

**The last run failed.** Messages waited for up to 33 s, with a retention of 40 s, and the checker counted 549 violations. Those whose text we saw were `NEVER_ACKNOWLEDGED`: the log had
taken the message and trimmed it before its publisher got a receipt. The old code's run just before was also bad, so the machine may have been to blame for the delay. The logs were not kept.

**The delay does not explain those violations, and their cause is not known.** The runner already excused `RECEIPT_EXPIRED` for a message older than the retention, so these were under 40 s old by its
monotonic clock. A mark is dated after its records have reached the leader, and is trimmed 44 s later, so honest members with steady clocks cannot do that. In `RetentionStoriesTest`, a message that is
certified 33 s late keeps its receipt until 86 s after it was sent. On real processes, with a retention of 6 s, pauses, delays of 24 s and 85 leader changes, 7,573 resends expired and none too early.
The one way that we found to get the symptom is a step of the wall clock, which on one machine moves all seven members and not the runner. That is a guess, so the violation now gives the message's age
and the size of any step. The rule also became stricter: age counts from the first send, and no longer from when the message was due.

| Second series: new is `5b758460` | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Delivery p50, ms | 74.8 | 124 | 23.4 | 22.1 | 21.2 | 21.6 |
| Delivery p99, ms | 144 | 3,932 | 70 | 38 | 35 | 34 |
| Brokers' CPU, s | 905 | 1,083 | 989 | 1,002 | 970 | 960 |
| Of that, the replica's threads | 139 | 144 | 148 | 170 | 146 | 163 |
| Clients' CPU, s | 435 | 542 | 441 | 456 | 430 | 446 |
| Leader changes | 0 | 385 | 0 | 0 | 0 | 0 |
| Waiting for the host's cores, s | 637 | 193 | 57 | 7 | 52 | 12 |

None of these had a violation or a failed message. That commit also has admission by credits and the new measure of leaders, so it does not isolate the changes below.
Two things count against it. In the quiet pairs the old code met the busier host. And **in both series the new code took a starved host worse than the old**, with 2,725 and 385 leader changes and no fault.

## Removed

| Waste | How it showed |
|---|---|
| Loading classes started a marking cycle, and then mixed collections, just as the load rose. `MetaspaceSize` now lies above what a node loads. | In the collector's log of the new code's runs on separate machines, and not in the old code's. |
| [Following 500 slices a second](timing-the-stages.md). It is now 100. | 4% of the samples of the clients' threads, and about as much of the replica's. |
| `RecoveryBases.givesUp` made a stream, twice for each batch. | An eighth of what the replica's thread allocated. |
| Heights lay in hash tables. They are now in pages of 64. | Up to 4% of the replica's thread, mostly in reading heartbeats. |
| Each signature was copied twice as it was read, and the replica's status was made twice a second. | 3% of a node's allocation, and under 1% of the replica's thread. |

## Tried and not kept

`tools/replica-bench` had stopped working when publisher IDs got budgets, and runs again. Two builds side by side differ by a tenth with their cores, so these had their timed threads pinned to one core.

| Change | Gain |
|---|---|
| Reading a round's partitions ahead, in one short loop for each chain of pointers. It took 130 lines. | 10% of the replica's time there, but nothing that whole nodes showed: their replicas' user time was 66.7, 65.8 and 68.5 s with it, and 67.9, 64.9 and 69.4 s without, in runs cut to 46 s. |
| Bit sets in place of a look at each partition's backlog, and a field for the last backed batch. They are in `5b758460`. | 0 to 2%. The looks left the profile, and the misses moved to the next reader, [as they did before](the-replicas-cost-per-batch.md). |
| An ahead-of-time cache with method profiles from a training run. | In one small run of each, the optimizing compiler took 53 s against 54 over all nodes, and was done about 5 s sooner. |
| The JVM's usual limits on inlining. | None that one unpinned run could show. |

**Wrong guesses.** Micrometer's counters and the scheduled executor are each about 1% of the replica's thread. Of the core's checks only one shows: that an attested batch is held, at 2 to 5%. It stays.
The heap warmer was not tried again. The kernel's time in the collector's threads was next to nothing after the warm-up.

## What is left

The replica's thread follows pointers to objects that are in no cache, and the split into parts gave each partition more objects. Removing one look does not help. It takes fewer visits to a
partition, or its state in flat arrays. Shares of that thread in `tools/replica-bench`:

| Work | Share |
|---|---|
| Finding a publisher's row in the `SequenceTable`, at the proposal and again at the certificate | 11% |
| The partition's `Backlog` and `PartitionTimes`, looked at after each of the four steps | 11% |
| Waiting slices at the home and the leader, and making proposals | 14% |
| `LogSummary`, with a hash for each batch. The disk's thread does the same again. | 6% |
| Finding a vote's round, cutting its path, and encoding a quorum | 6% |
