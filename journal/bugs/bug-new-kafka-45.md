# NEW-KAFKA-45: a commit that cleared a group's last offset did not fence a reader

**How it showed.** A second developer of the gateway showed it on real processes, while attacking the fix of [NEW-KAFKA-22](bug-new-kafka-22.md). A native reader resumed, the group was reset with a commit of −1, and the reader's first save succeeded.

**Cause.** [NEW-CLIENT-39](bug-new-client-39.md) took a group without offsets for one whose row had expired.

**Fix.** The reader looks at whether the row is there.

**Test.** `FencedReaderTest#aCommitThatClearsTheLastOffsetFencesAReaderThatHasOnlyResumed`, which fails without the fix.

**Cost.** None.
