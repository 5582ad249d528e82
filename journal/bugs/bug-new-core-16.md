# NEW-CORE-16: after a lost trim, nodes disagreed about every checkpoint

**How it showed.** The fourth reading of the core found it, in a test written for the sibling that [REC-3](bug-rec-3.md) left. A recovery lost a checkpoint that had trimmed a topic to its size limit. Two honest backups held all of the kept log. A liar supplied the lost trim point, with one kept batch
after it, and the three empty nodes took their logs up there. Small messages were then still logged, with changes of leader in between, but no checkpoint was.

**Cause.** The next checkpoint is computed from a node's own trim point and the marks above it. A node that has jumped agrees with the others once it has reached the checkpoint that proves its jump, and here it never does.

**Fix.** A `LogSummary` now knows that it lacks marks. After a recovery, `SummaryFetcher` asks the peers in turn for that partition's log from a lower start, and replays it into a second summary without storing the batches.
The chain takes that summary only if its history root is its own, so no peer is trusted. The node then proposes the checkpoints that the others expect, and votes for them. No rule for checkpoints or plans has changed.

It still votes for the checkpoint from its own trim point too. Otherwise a liar that alone had the older batches could show them to some nodes only, and split them again. So, as before, three jumped nodes and two liars can repeat the lost trim.

**What else was weighed.** To refuse such trim points would lose the messages of an honest node that was catching up, and a liar can hand them out before the recovery. To have the plan state one would let a liar have kept messages trimmed.

**What remains.** Nodes that have jumped do not get the older batches back, so only the others serve those. Until the log is trimmed that far their stores also have only the lost checkpoint to show, so readers and anchors rely on the others too. By reading, honest nodes that have all jumped, to different lost points, can still be split by a liar that holds more than any of them, until the log has been trimmed that far. That would hold up checkpoints. It would lose nothing and give no wrong answer, and has no test.

**A seed that shows what remains.** On 73b817af7, `./tally simulate 58124 --secrets --mixed` breaks `NOTHING_IS_DROPPED_EARLY`. One member certifies a checkpoint at height 20 that trims to 14, and 0.35 s later all seven disks are wiped or rolled back. The recovery keeps height 19.
That member still has the lost trim point, and an empty peer takes the log up there. This was read from the trace. A quorum had certified that those batches were due, so nothing goes before its time, but the simulator allows such a jump only to a node that does not know the recovery. Its check was left as it is.

**Siblings.** [NEW-CORE-26](bug-new-core-26.md) and [NEW-CORE-31](bug-new-core-31.md), the store's, which `LostTrimProofTest` shows too.

**Tests.** `LostTrimPointTest`: the first case, a restart, a peer whose log is trimmed too, and a group in which every honest node has jumped. They run in memory. `LostTrimProofTest#theSummaryLacksMarksUntilThen` covers the store.

**Cost.** One byte for each partition in the state file. Such a node reads the partition's whole log from its peers once after each start, and checkpoints may wait for that. If no peer has more, it goes on asking, at last once a minute for each such partition.
