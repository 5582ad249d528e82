# KC-18: a client tried only dead gateways

**Found.** A model that read the documents and the code found it. A client that asked while a standby had been silent for 10 s, or was restarting, never heard of it, and stood once the holder died.

**Cause.** Only running gateways were listed, because an admin client waits for every broker.

**Fix.** A request that names topics, as those of producers and consumers do, gets all gateways of the cluster.

**Cost.** A client may try a gateway that is down. A Java producer can still try a frozen holder several times before it asks another, since no gateway can reach it then. The guide gives the setting against that.

**Test.** `TopicsAsToldTest.aStandbyThatHasLongBeenFrozenIsListedForProducersAndNotForAdminClients`.

What is left has a marked test in `GatewayHandoverTest`.
