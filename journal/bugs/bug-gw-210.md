# GW-210: a standby that was cut off held up new clients

**Found.** A model that tested the gateway and had not written it found it. New Java producers that asked it first waited for 30 s, and one failed after 60 s, while the holder and all nodes were well.

**Cause.** The standby held the request for as long as the library looked for the topic.

**Fix.** By the rule of [GW-203](bug-gw-203.md), a standby that no quorum answers within 1.5 s names the holder, gives `LEADER_NOT_AVAILABLE` for the topics, and ends the connection.

**Cost.** A client may ask such a standby several times before it picks the holder.

**Test.** `TopicsAsToldTest.aStandbyThatIsCutOffGivesNoCountAndSoonNamesTheHolder`.
