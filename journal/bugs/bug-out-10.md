# OUT-10: nodes acknowledged into a journal that had lost its name

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** The journal files of four running nodes were replaced by copies of themselves. They went on to acknowledge 200 messages. After a crash all four were ready at once, the 200 were gone, and offset 200 held another message (P1, P2).

**Cause.** A sync that succeeded was taken to show that a restart would find the bytes. And the mark checked one file, `count`, which stood in for the whole folder.

**Fix.** Each sync ends by comparing the file's key with its name's, and the node stops if they differ. The mark states the journal's last frame, so a start sees whether the copy is whole. [files-that-lose-their-names](../files-that-lose-their-names.md) has the options and their cost.

**Tests.** `LostNameTest`, `RollbackMarkTest#aJournalThatIsReplacedTakesNoFurtherVoteAndCountsAsRestoredUnlessTheCopyIsWhole` and `#anIdleNodeStopsOnceAFileThatItHoldsOpenHasBeenReplaced`, and `DataFolderTest#nothingIsLostWithAnIndexWhoseFilesWereReplacedWhileItWasOpen`.
