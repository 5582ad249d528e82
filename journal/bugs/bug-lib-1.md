# LIB-1: once about 900 saves had piled up, all later ones hung in silence

**How it showed.** A handler saved after each message of a backlog, without waiting. About 910 saves were confirmed, one failed with
`StackOverflowError`, and the others never ended.

**Cause.** Each save waited on the future of the one before, and completing the first ran the whole chain on one stack.

**Fix.** There is no chain. `SavedPositions` keeps one map of unsaved bookmarks and a list of waiting futures, and writes once for all of them.

**Test.** `SavedPositionsTest#savesThatPileUpBehindTheFirstAreAllConfirmed`, with 5,000 saves on real nodes.

**Cost.** None.

**Second reading.** By reading, no future waits on another, and a failure ends every waiting save. The test is not weaker than its reproducer: it still piles up 5,000.
