# NEW-CLIENT-103: partitions that were dated ahead held up all of a publisher's others

**How it showed.** In the promise check's `clocks` (seed 21992), one publisher got no acknowledgement for 23 s while all nodes were well and none had a slice waiting. It had a backlog for many partitions, some of which wrong clocks had dated a day ahead.
It is a matter of speed only.

**Causes.** A simulated backlog for 60 such partitions took 78 s, for these reasons. That they also made those 23 s is likely, and not shown.

- Each partition refused the ID twice, once for its time and once for the proof of absence. Each refusal paused the whole publisher, for up to 2 s.
- After an outage a publisher has only two small slices out, and refused ones counted among those.
- A node forgot a connection's usual ID as soon as it saw one that expired a day later. It then dropped the answers for the slices under way, and hedges fetched them one in each half second.

**Fix.** The publisher asks for the proof as soon as it knows the time, ends its pause when the slice is settled, and does not count such a slice. A node forgets an ID only if the new one renews it, or if it has expired by the node's own clock.

Mending the first gave 11.6 s, the first two 28.6 s, and all three 11.6 s. So the third had been hidden by the second. What is left is the wait for the checkpoints, since the story also changes leaders.

**Test.** `ClocksSetBackTest#aBacklogForManyPartitionsThatAreAheadDoesNotWaitForEachInTurn`.
