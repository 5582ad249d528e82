# LIB-21: `createTopic` said "created" of a rival's topic

**How it showed.** A command for an open topic was logged just before one for a closed topic, in the same batch. The second caller was told that it had created the topic.

**Cause.** `AdminEngine` compared only the height, the partitions and the retention.

**Fix.** It also compares the owner, the access lists, the checking of signatures and the number of groups. Two identical commands of one member in one batch are still both told
"created", and each has exactly the topic that it asked for.

**Test.** `RivalCreationTest`.

**Cost.** None.

**Second reading.** The test passed without the fix. Since [NEW-PUBLISHING-1](bug-new-publishing-1.md), its two commands no longer shared a batch. The scripted leader now puts them in one, and the test checks that.
It also tries the access lists and the checking of signatures each alone. No fault was found in the fix.
Another reader compared the two tests: the new one has every assertion of the old.
