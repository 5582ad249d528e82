# CORE-409: a lagging group made new clients misplace keys, and deny partitions

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** A topic of group 0 grew while group 1 was cut off from it. New clients placed keys by the old count, and the commands said that the new partitions did not exist.

**Cause.** A look-up takes the answer of one member of any group, with its count of partitions.

**Fix.** With several groups, the first message that goes by its key waits for a member of one of the topic's own, as in [CORE-404](bug-core-404.md). The commands ask a quorum before they deny a partition.

**Tests.** `GroupsTest#groupsThatMissedAGrowthDoNotMakeANewClientMisplaceKeys`.

**Cost.** One round trip for each such topic.

**What remains.** `topic` still gives one member's word, as P5 needs, so its terms can be those of a lagging group. A lying home can hide a growth until the client has its standbys, which takes some seconds.
