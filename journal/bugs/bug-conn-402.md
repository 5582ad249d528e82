# CONN-402: without a quorum, readers that asked a standby failed

**Found.** A model that tested the fix of [GW-203](bug-gw-203.md) and had not written it found it. `kcat -C` exited, and kafka-python found no partitions.

**Cause.** Without a quorum only the holder gave counts of partitions. Not every client asks again after `LEADER_NOT_AVAILABLE`.

**Fix.** A standby answers too, unless a peer has seen a later growth. Each gateway keeps the list of all topics from its last look, and answers from that in an outage. kafka-python had shown the closed connection of [SPEC-6](bug-spec-6.md) as an empty list.

A gateway that had never reached a member had no list. kafka-python shows every failure of that request as an empty one, but reports a failure of its first handshake. So after 7 s such a gateway fails each handshake or login, until a member has answered. A kafka-python with a fixed `api_version` and no login makes no handshake, and shows the closed connection as it shows any broker's.

**Cost.** While the holder's claim is confirmed and group 0 does not answer the standby, that still refuses a topic which it has not yet seen. It could not tell [a cut](bug-gw-210.md) from an outage.

**Test.** `TopicsAsToldTest.soDoesTheStandby` and `itGivesThoseThatItHasSeen`, and `AppsOfAGatewayTest.aGatewayThatHasNeverReachedAMemberLetsNoClientIn`.

**What failed.** At first it closed the connection at the handshake, and the test had a client of our own. The real kafka-python takes that for a broker too old to know the request. It went on as with version 0.8.2, and showed an empty list after all. An error in the answer makes it raise `NoBrokersAvailable`. `AppsOfAGatewayTest.kafkaPythonReportsSuchAGatewayAndShowsNoEmptyList` runs the real one, and fails if the connection is closed instead.

That error alone left kafkajs connected and unusable. It moves to its next address only when a socket fails, so its connection is reset. `AppsOfAGatewayTest.kafkajsGoesOnToItsNextAddress` fails without that.
To end the connection behind the error failed too, since kafka-python then drops the answer. Its requests of version 0, with which it guesses after a slow handshake, are refused as well.
