# KC-18: a client tried only dead gateways

**Found.** A model that read the documents and the code found it. A client that asked while a standby had been silent for 10 s, or was restarting, never heard of it, and stood once the holder died.

**Cause.** Only running gateways were listed, because an admin client waits for every broker.

**Fix.** A request that names topics, as those of producers and consumers do, gets all gateways of the cluster.

**Cost.** A client may try a gateway that is down. A Java producer can still try a frozen holder several times before it asks another, since no gateway can reach it then. The guide gives the setting against that.

That made the loop far likelier with three gateways, which was [CI-1401](bug-ci-1401.md). Java's clients now hear of a gateway that is down only while no other is well.

**Why the rest stays open.** By the client's source, a producer in that loop sends no byte to any gateway that runs. It would ask one to which it had a connection, but it connects only to leaders, and to one broker at a time for its questions. So only another process that kills the frozen one helps.

**Test.** `TopicsAsToldTest.aStandbyThatHasLongBeenFrozenIsListedForProducersAndNotForAdminClients`.

What is left has a marked test in `GatewayHandoverTest`.

Since Java's client has [a broker for each group of nodes](../one-cluster-for-kafkas-clients.md), it can also lose one timeout at each idle connection to the frozen holder. That page has the figures.
