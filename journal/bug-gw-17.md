# GW-17: a dry run of CreateTopics approved what would be refused

**How it showed.** `validateOnly` succeeded for a topic in another member's namespace.

**Cause.** The dry run asked only whether the name existed, and took any error for "no".

**Fix.** It applies `TopicCreationRules` to the governance log, as a quorum shows it. Without a quorum it times out.

**Test.** `GatewayTest#aDryRunOfCreatingATopicSaysWhatWouldHappen`.

**Cost.** None.
