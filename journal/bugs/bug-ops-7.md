# OPS-7: "Too few members answered" just after a topic was created

**How it showed.** With one of four members down, `receiptAt` on a new topic failed 13 times in 150.

**Cause.** A node that has yet to apply the topic answers `UNKNOWN_PARTITION`, and `QuorumQuery` took that as final.

**Fix.** It asks such a member again every 0.1 s, for 4 s at most.

**Test.** `TopicDirectoryTest#membersThatHaveYetToApplyANewTopicAreAskedAgain`. The statistical reproducer on real nodes, `FreshTopicTest`, passed once on the fix and was not kept.

**Cost.** Without a quorum, such a member delays the failure as a silent one does.

**Second reading.** By reading, a liar that keeps answering `UNKNOWN_PARTITION` delays no query that has its quorum, and the retries end with the query or the connection. Nothing was found.
