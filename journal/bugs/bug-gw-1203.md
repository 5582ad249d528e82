# Half of aiokafka's clients cannot start while the standby is down (GW-1203)

**Who found it.** A model that tested the fixes of GW-1101 and CONN-402 and had not written them.

**The promise.** The guide says that aiokafka goes on unaided when one gateway of a cluster is lost, and that clients try their other addresses if a gateway has reached no member.

**How it showed.** One of two gateways was down, and the other served. Four of eight consumers failed in `start()` with "No connection to node". With a standby that ran but had reached no member, they failed with "API version check failed", and some of kafka-python's admin clients with "socket disconnected".

**The control.** Both gateways are well.

**Cause.** After its first request for metadata, aiokafka checks the version of one listed broker, chosen at random, and tries no other. Since 34fdb7f85 that list has the gateways that are down. A stranded gateway answers probes, so it is listed for all clients, and it closes the connection at that check.

**Fix.** That first answer lists only the gateways that run. See [GW-1101](bug-gw-1101.md).

**Test.** `TopicsAsToldTest#butItsFirstAnswerHasJustThoseThatRunAtThatMoment`.

**A second fix.** A standby that ran and had reached no member was still listed, and 6 of 16 clients failed on 3d3a36b6f. It now answers probes as one that is cut off, which older gateways understand too, and is left out.
`TopicsAsToldTest#andNotAStandbyThatHasReachedNoMember` fails without that. On real processes, 36 of 36 clients of aiokafka and kafka-python then started.
A gateway with several users tries the members only at its first login. So it is listed until about 17 s after that.
