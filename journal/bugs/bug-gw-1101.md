# GW-1101: an aiokafka producer never found the standby (partly open)

**Found by** the full checks. `LibrariesThroughFaultsTest#whenGatewaysAreKilled` failed once, on 03a18b1db.

**How it showed.** After the holder was killed, aiokafka's producer logged "Unable to update metadata from [0]" for four minutes, while the standby served all other clients.

**Cause.** That producer asks for all topics as it starts, and later turns only to the brokers of that answer. The gateway took a request that names no topic for an admin client's, and left out gateways that seemed to be down.
The standby had only just started, so the holder's probes had probably not yet seen it.

**Fix.** aiokafka asks first in version 0, and later in version 1. The first answer now waits for a new probe of each gateway that it would leave out, and the later ones list all gateways.
The first try listed all in both, which caused [GW-1203](bug-gw-1203.md).

**A second fix.** A producer that started while the standby was really down learnt of it only after five minutes. A first answer that leaves a gateway out now names no leaders. The client then asks again before its first send, and hears of all.
That costs one more question. `TopicsAsToldTest#aFirstAnswerThatLeavesAGatewayOutNamesNoLeader` fails without it, and aiokafka's own producer followed a takeover on real processes.

**Still open, and marked.** A producer that has yet to send keeps no connection and asks nothing for five minutes. It knows only the first answer, which cannot list a gateway that is down without [GW-1203](bug-gw-1203.md).

**Test.** `TopicsAsToldTest#aiokafkaIsToldOfItToo` failed without the fix. The test that found the bug is unchanged.

**Cost.** An admin client that asks in version 1 is told of a gateway that is down, so its list of all groups can fail until that is back. That was not tried.
