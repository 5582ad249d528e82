# CORE-409: a lagging group made new clients misplace keys, and deny partitions

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** A topic of group 0 grew while group 1 was cut off from it. New clients placed keys by the old count, and the commands said that the new partitions did not exist.

**Cause.** A look-up takes the answer of one member of any group, with its count of partitions.

**Fix.** The first message that goes by its key waits for f + 1 members of one of the topic's own groups, as does one after a [lapse](bug-core-404.md). A client that reaches fewer reads the governance log to the end that a relayed quorum confirms.
`topic` reads group 0's log to that end too, and the commands ask a quorum before they deny a partition.

**What failed.** The first fix took one member's word. A lying home could then hide a growth until the client had its standbys.

**Tests.** `GroupsTest#groupsThatMissedAGrowthDoNotMakeANewClientMisplaceKeys`, and `MissedGrowthTest#aHomeCannotHideAGrowthFromANewClient` and `#norShowItOldTerms`.

**Cost.** Two round trips for each such topic, and f handshakes that would otherwise come some seconds later. Each call of `topic` takes a quorum's standings. Without a quorum it gives one member's word, as P5 needs.
