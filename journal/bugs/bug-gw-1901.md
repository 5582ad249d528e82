# GW-1901: a plain record's dead letter is refused for its topic's name

**Found by** a model that tested the fix of [CONN-1702](bug-conn-1702.md) on real processes and had not written it, in two runs of two.

**How it showed.** A Connect sink of a plain topic had the plain dead-letter topic `NAME-dlt`, and `NAME` was an encrypted topic that the app may read. Its letters got `POLICY_VIOLATION`, and the task ran on without them. With `NAME` plain they were logged.

**Cause.** Most plain records carry no mark, so their copies are judged by the name of the topic that they go to, as Spring names it. By the code that was so before the fix of CONN-1603 too, and the fix of CONN-1702 brought it back.

**Fix.** Every record of a plain topic is served with `tallystick.plain`, so its copy is never judged by a name. That costs 22 bytes a record.

| Other option | Why not |
|---|---|
| Pass over the name | It would let through an encrypted record that has lost its mark. |
| Mark only while the app may read an encrypted topic | It can become a reader between the fetch and the copy, and the bug would be back for that record. |
| Mark only for apps that can open encrypted records | Nearly all can, and one app may copy what another has fetched. |

**Test.** `PlainCopiesTest#aPlainRecordsDeadLetterIsTakenWhateverItsTopicIsCalled`, which was marked as failing until this fix.
