# GW-1681: a commit that was refused for a full table took effect

**Found by** a model that tested the clients and had not written them, by reading. Another showed it in the simulator.

**How it showed.** A native reader had saved under a group's name. A Kafka commit of 140 offsets got `INVALID_COMMIT_OFFSET_SIZE`, and `load` then gave all 140.

**Cause.** Before a commit, the gateway fences such a reader with a write to the reader's own table. That write shows the commit, and is in force until the gateway's table follows it. It was made before the commit's checks had ended.
By reading, a commit that was refused after a recovery's loss could get in the same way.

**Fix.** The fence is written only once the checks have ended, and only if the commit fits the table as it is then.

**What remains.** Another group can take the last room between the two writes. The commit is then in force, and gets `COORDINATOR_NOT_AVAILABLE`, which leaves its outcome open as a timeout does. Its retry is refused for the full table.

**Tests.** `CommitsBesideSavesTest#aCommitThatIsRefusedForAFullTableChangesNothing` and `#oneThatHasFencedAReaderGetsNoFinalRefusalIfTheTableFillsMeanwhile` fail without the fix. The case of a recovery has no test.

**Cost.** A commit that fences a reader begins that write after its checks, and no longer beside them.
