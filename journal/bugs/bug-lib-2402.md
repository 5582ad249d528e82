# LIB-2402: `tally subscribe --from-beginning` exited 0 although it had missed messages

**Found by** a model that had not written the code, on real processes.

**How it showed.** The command wrote into a slow pipe, and a limit by size dropped 11 of the 48 messages that were kept at its start. It reported the gaps, and exited 0.

**Cause.** The fix of [LIB-508](bug-lib-508.md) excused any gap before a partition's first message, however late that came.

**Fix.** When the first message of any partition comes, and before it is written, the command asks where the other partitions begin. It excuses nothing beyond that.

**Options.** To ask before subscribing would bring LIB-508 back for every new reader of a busy topic with a short retention. Now that takes a trim between the first message and another partition's first fetch, and messages are then truly missed.

**Test.** `StartingGapsTest#whatWasStillKeptAtTheFirstMessageOfAnyPartitionIsMissed`.

**Cost.** One more question to a quorum for each further partition.
