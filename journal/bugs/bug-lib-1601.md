# LIB-1601: a native reader was kept out of a topic that its name's Kafka group had never read

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** A gateway had been restarted. During a later rebalance of a group, a native reader of that name and another topic failed with `FENCED`.

**Cause.** A new gateway does not know what a group has read, and answers the roll call with "any topic". It did so at every later rebalance too. Nor did a group ever lose a topic that it had left.

**Fix.** The group's topics are settled at each assignment, and the first one ends the doubt. Until then the error says that the consumers may have yet to tell what they read.

**Test.** `GroupThroughFaultsTest#aLaterRebalanceKeepsNoReaderOutOfAnotherTopic`.

**Cost.** None. From a takeover until the group's first assignment, a native reader of its name is still refused in every topic.
