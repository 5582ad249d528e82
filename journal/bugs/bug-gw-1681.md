# GW-1681: a commit that was refused for a full table took effect

**Found by** a model that tested the clients and had not written them, by reading. Another showed it in the simulator.

**How it showed.** A native reader had saved under a group's name. A Kafka commit of 140 offsets got `INVALID_COMMIT_OFFSET_SIZE`, and `load` then gave all 140.

**Cause.** Before a commit, the gateway fences such a reader with a write to the reader's own table. That write shows the commit, and is in force until the gateway's table follows it. It was made before the commit's checks had ended.
By reading, a commit that was refused after a recovery's loss could get in the same way.

**The first fix** wrote the fence only once the checks had ended, and only if the commit fitted the table as the gateway last held it. But a write that was under way, or a commit that was ahead in the same write, could still take the last room.
The commit was then in force, and got `COORDINATOR_NOT_AVAILABLE`. Its retry was refused for the full table.

**The fix.** `TableWriter` is the table's only writer, and applies changes in order. So the fence is now written in the commit's own turn: the writer works out the table with the commit in it, the fence is written, and later changes begin from that table.
No second check can disagree with the first, because there is only one.

| Option | Why not |
|---|---|
| Count reserved bytes beside the table | Notes and idle groups make way for a commit, so room is not a number of bytes. It would be a second rule of what fits. |
| Write the table first, and fence afterwards | A reader could save in between, and undo a commit that is then confirmed. |

If the reader keeps saving, a fence may be logged and overtaken, and its next try may no longer fit. That commit gets `COORDINATOR_NOT_AVAILABLE`, which leaves its outcome open as a timeout does.

**Tests.** `CommitsBesideSavesTest#aCommitFencesNoReaderIfAnEarlierOneIsTakingTheLastRoom`, `#aLaterCommitCannotTakeTheRoomOfOneThatIsFencingAReader` and `#aCommitThatIsRefusedForAFullTableChangesNothing`.
The first fails with the planted bug `gateway-fence-takes-no-room`.

**Cost.** Commits that each fence a reader, and share a table, now write their fences one after another. Only a group's first commit after a native save does so.
