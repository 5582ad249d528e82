# LIB-1603: a Kafka commit in another topic stopped a shared group's subscriber

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** Two processes shared three topics, and a Kafka client committed under their name in a fourth. One process paused now and then. Several subscribers failed with `FENCED`, though nobody had moved their positions.

**Cause.** A subscriber reads the commits first, and its group's own table later. A commit copies all positions, but not which saves set them, and a peer's next save took that lack over. The subscriber then let the copies of the earlier commit stand over its own confirmed save.

**Fix.** A save keeps the number of the save that set each position which no commit has changed.
To read the commits last would have mended it too. But that puts a round trip between the read and the compare-and-set, for which up to 16 subscribers compete.

**Test.** `CrossedCommitTest#theOlderTablesCopyDoesNotUndoASave`, which fails without the fix.

**What that left.** The finder suspected that a reader could also resume before a confirmed save. A second model showed it in the simulator, with the fix above in place, by holding a reader up at each of its questions in turn.
If the crossing commit moves that very partition, its number is rightly dropped, and the older table's copy stood again. `resume` and `load` then gave a position from before both the save and the commit. By reading, a peer with the previous release's library had the same effect.

**The second fix.** Commits overrule the reader's table only if they were read after it. `GroupPositions.withFreshCommits` reads them again if the first reading would overrule anything. The library, `tally lag` and the gateway all call it.
To mark every copy with its commit's number was considered. But after a recovery that loses the commit, the copy would then stand without the facts by which a lost offset is known.

**Its tests.** `CommitsBesideSavesTest#aReaderThatIsHeldUpAtAnyQuestionOfItsResumeGoesOnFromTheLastSaveOrTheReset` and `#soDoesALoad` fail without it. No test shows the crossing in `tally lag` or in the gateway.

**Cost.** One more read, only while a commit overrules a reader's table.
