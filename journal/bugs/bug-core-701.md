# CORE-701: a node was ready though its store lacked older history

**Found by** a model that tested the core and had not written it.

**How it showed.** A store lost its oldest segments, and its node restarted. The node was ready, and served none of 3,000 messages from the beginning. So was one that resumed on an empty folder.

**Cause.** The survey asked only for the last height of each stretch, and knew nothing of what a resume point skips.

**Fix.** It lists each stretch whole, and goes through a partition again after each resume point.

**Cost.** A start takes one listing for each 1,000 segments before the node is ready. It votes and serves meanwhile.

**Test.** `ColdFolderTest.norIfOnlyItsOldestSegmentIsLost`.
