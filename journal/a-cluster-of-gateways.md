# A cluster of gateways

**Problem.** A second gateway for an app exited, and a supervisor had to keep restarting it. With default Java clients a killed gateway then cost 11.8 s, and a frozen one 62.6 s.
Five of those seconds were the wait for the holder's claim to run out. The rest was the standby's start, and clients that knew of no other broker.

| Option | Why not |
|---|---|
| Divide an app's partitions and groups among the gateways. | A producer's runs, kafkajs's marks and the list of consumers are one log for each app. And kafkajs doubles records when it sees two brokers. |
| Shorten the claim: look five times a second, and wait one. | Every app would ask seven members five times as often, and a slow exchange would stop all groups. |
| Standbys list themselves in the claim. | A dead one would stay among the brokers for minutes, and an admin client asks every broker. |
| **The operator lists the gateways. They probe each other, and the claim stays the only truth.** | Chosen. |

**The claim need not run out.** The first guess was that it must. But what producers log never depended on the timings, and a group's list of consumers is written before anybody gets a partition.
Four answers did depend on them: that a batch is out of order, a table's takeover, a group's assignment, and offsets. In a cluster these wait for a look that began after the request, which costs one round trip.
Heartbeats do not, so the successor waits 4 s longer before it gives up on a consumer. A gateway whose port is closed is therefore replaced at once, and a silent one after a question that waits 1.5 s.
That count missed a fifth answer, which a second reading found: the acknowledgement of a kafkajs batch whose numbers the log has trimmed, since a successor may have used those. In a cluster it now always waits for a write of the claim (`ReplacedClaimTest`).

**The probe** connects, shuts its side, and waits for the other to close. The kernel accepts for a frozen process, but does not close. It needs no TLS, login or new message.

**Consumers join together.** Each hears of the new coordinator's rebalance at its own heartbeat, up to 3 s apart, and stops reading from then on. So the answers are held until all have asked. That gain was not measured by itself.

**A standby refuses a batch and then hangs up.** If the claim came to it between two batches, the second would otherwise overtake the first.

## A third reading

It gave three leads. All three proved true, and [the fourth reading](gateways-that-cannot-see-each-other.md) has the fixes of the last two.

1. **A heartbeat could be confirmed after the claim had run out.** The claim was checked when the request came. The answer then waited behind the app's other group requests, and behind the earlier answers of its connection.
   So it could renew a consumer's session later than the successor allows for, and a partition could briefly have two owners. `LateHeartbeatTest` showed the late answer with a fetch in front of it and a frozen gateway, which needs no cluster.
   The test's first draft passed without a fix, probably because the heartbeat had not left its socket before the freeze.
   The claim is now checked again as the answer is written. If it has lapsed, the consumer gets `COORDINATOR_NOT_AVAILABLE`. A group's assignment can also wait behind an earlier answer of its connection, and is not checked again.
2. **Two running gateways whose probes begin to be refused may take the claim from each other without end.** Each takes the other for stopped, and so takes over without a question. The one that is replaced at once looks for the holder again.
3. **A Java producer's second batch in a partition may overtake its first,** if the first is stuck at a frozen holder and the successor gets the second. The first then fails, and the producer is told so.

## Measured

`GatewayClusterTest` prints these. It has one Java producer at about 1,000 records a second and two consumers in a group, on shared and busy cores. Each figure is the worst record of one run.

| Fault | To the acknowledgement | To the delivery |
|---|---|---|
| None, from a cold start | 0.43 s | 0.44 s |
| The holder is killed | 0.74 s | 0.75 s |
| Its successor is killed | 0.63 s | 0.63 s |
| The holder is stopped with SIGTERM | 0.04 s | 1.19 s |
| The holder is frozen, and the clients' requests time out after 4 s | 4.31 s | 4.30 s |
| The holder is killed while two members are frozen (`GatewayClusterThroughFaultsTest`) | 1.19 s | 1.62 s |
| The holder is killed during 8 s without a quorum (the same) | 8.58 s | 10.47 s |

After a kill, one record of librdkafka took 0.37 and 0.64 s to be logged, and one of kafkajs 0.97 and 1.00 s.

## Not built then

All three have been since: [the first](reading-through-the-gateway.md#a-group-of-nodes-that-is-down), [the second](gateways-that-cannot-see-each-other.md) and [the third](the-gateway-in-the-simulator.md).

- **A group of nodes that is down still delays a client's other partitions,** since they share a connection. Showing the holder as one broker for each group would part them.
  But the Java client would then try those aliases of a frozen holder before a standby, and kafkajs must see one broker. That is from reading, and was not measured.
- **A holder that runs but is cut off from the exchange** still names itself to its clients. It should name a peer once its claim has lapsed.
- **The gateway is not in the simulator.** It has threads and clocks of its own throughout.
