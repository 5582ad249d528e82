# GW-1101: an aiokafka producer never found the standby

**Found by** the full checks. `LibrariesThroughFaultsTest#whenGatewaysAreKilled` failed once, on 03a18b1db.

**How it showed.** After the holder was killed, aiokafka's producer logged "Unable to update metadata from [0]" for four minutes, while the standby served all other clients.

**Cause.** That producer asks for all topics as it starts, and later turns only to the brokers of that answer. The gateway took a request that names no topic for an admin client's, and left out gateways that seemed to be down.
The standby had only just started, so the holder's probes had probably not yet seen it.

**Fix.** All gateways are also listed in the two oldest versions of the request, in which aiokafka asks.

**Test.** `TopicsAsToldTest#aiokafkaIsToldOfItToo` failed without the fix. The test that found the bug is unchanged.

**Cost.** An admin client that asks in those versions is told of a gateway that is down, so its list of all groups can fail until that is back. That was not tried.
