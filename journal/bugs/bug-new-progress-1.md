# NEW-PROGRESS-1: a leader with a slow line kept its partitions for good

**How it showed.** After the fix of [NET-2](bug-net-2.md), the story `relapse` had a p99 of 306 ms, where 103 are allowed. Its leader's proposals take 250 ms longer than the others'.

**Cause.** A node added the queues on its links to the strain that it announces. A leader is allowed the strain that it owns up to, because it steps down if that lasts. But no node steps down for its links.

**Fix.** A heartbeat states the queues apart from the strain. They still lengthen the period when f + 1 nodes announce them, and add nothing to one leader's allowance.

**Test.** `StoriesTest#relapse`, which now has a p99 of 69 ms. `NarrowLinksTest` passes as before.

The stories' rig had a bug of its own, which ended `spam` with an exception: the first task after a collector's pause may start a thread, and did so while the list of threads was being walked. `ProcessorTest#theFirstTaskAfterAPauseMayStartAThread` shows it.

**Cost.** Eight more bytes in a heartbeat.
