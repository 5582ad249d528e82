# LIB-1603: a Kafka commit in another topic stopped a shared group's subscriber

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** Two processes shared three topics, and a Kafka client committed under their name in a fourth. One process paused now and then. Several subscribers failed with `FENCED`, though nobody had moved their positions.

**Cause.** A subscriber reads the commits first, and its group's own table later. A commit copies all positions, but not which saves set them, and a peer's next save took that lack over. The subscriber then let the copies of the earlier commit stand over its own confirmed save.

**Fix.** A save keeps the number of the save that set each position which no commit has changed.
To read the commits last would have mended it too. But that puts a round trip between the read and the compare-and-set, for which up to 16 subscribers compete.

**Test.** `CrossedCommitTest#theOlderTablesCopyDoesNotUndoASave`, which fails without the fix.

**Cost.** None. A peer that runs the previous release's library still drops those numbers.
