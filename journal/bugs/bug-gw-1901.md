# GW-1901: a plain record's dead letter is refused for its topic's name (open)

**Found by** a model that tested the fix of [CONN-1702](bug-conn-1702.md) on real processes and had not written it, in two runs of two.

**How it showed.** A Connect sink of a plain topic had the plain dead-letter topic `NAME-dlt`, and `NAME` was an encrypted topic that the app may read. Its letters got `POLICY_VIOLATION`, and the task ran on without them. With `NAME` plain they were logged.

**Cause.** Most plain records carry no mark, so their copies are judged by the name of the topic that they go to, as Spring names it. By the code that was so before the fix of CONN-1603 too, and the fix of CONN-1702 brought it back.

**Not fixed.** To pass over the name would let through an encrypted record that has lost its mark, and that leak is worse. To mark every plain record of an app that may read secrets would end both, and was not tried.

**Marked test.** `PlainCopiesTest#aPlainRecordsDeadLetterIsTakenWhateverItsTopicIsCalled`.
