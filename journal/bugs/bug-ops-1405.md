# OPS-1405: a second rescue repeated the first recovery's messages

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Ten messages were rescued from cold history and sent again. The rescue after the next recovery wrote them once more, so they were logged twice.

**Cause.** A lost branch stays in the store until it expires, and nothing noted that it had been rescued.

**Fix.** Once its file is synced, a rescue notes the heights that it has read in the store's object `rescues`. That of a later plan leaves them out, and one of the same plan writes them again.
To leave out all that an earlier plan gave up would have needed no object, but would hide the messages from a member that missed the first rescue.

**Limits.** A data folder that was moved aside for an earlier recovery has no such note, so the guide asks only for this recovery's folders. A member knows nothing of what another has rescued.

**Test.** `ColdFolderTest#aRescueLeavesOutWhatWasRescuedAfterAnEarlierRecovery`.
