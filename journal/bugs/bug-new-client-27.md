# NEW-CLIENT-27: a subscriber was not told that a recovery had lost its topic

**How it showed.** In a test, written by a developer who was looking for siblings of [NEW-CLIENT-3](bug-new-client-3.md). A recovery lost the creation of a topic that was being read. The subscriber went on waiting, and its application never heard that the messages it had been given were lost.

**Cause.** It learns of a loss from what the members say was kept of the partition. No honest member knew that partition any more.

**Fix.** If the members do not say what was kept, or keep answering that they do not know the partition, the subscriber reads the governance log from a quorum. If the topic is not in it, the partition stops: with `DIVERGED` if anything has been read, and otherwise with `NO_SUCH_TOPIC`.

**Test.** `ReadingALostTopicTest#theSubscriberIsTold`. The other method is its control.

**Cost.** While that lasts, a subscriber asks all of group 0 for the end of the governance log every few seconds.
