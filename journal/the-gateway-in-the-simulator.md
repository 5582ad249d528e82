# The gateway in the simulator

**Problem.** The gateway's handovers were tested only on real processes, a few orders of events at a time, and none could be replayed. It reads clocks, sets timers or draws chance in about 80 places.

| Option | Why not |
|---|---|
| Rewrite it as an engine without threads, like the client's. | It would touch every rule that keeps a record from being doubled. |
| Pass a clock to every class. | About 30 constructors, and the next `System.nanoTime()` would escape. |
| **Turn those calls as the classes are loaded.** | Chosen. `SimulatingLoader` has under 100 lines, on the JDK's own class-file library. |

The code that ships gained three seams: `ServedApps` is a gateway without its sockets, `PeerProbes` has the probes' threads, and the client's `EngineThread` is an interface.

A seed runs two or three gateways, up to 50 idempotent producers and a group, for 15 to 50 s of faults. Gateways die, freeze, lose the exchange or each other, and nodes lose power and lie.
It takes about 2.5 s of CPU.

It has found no bug. Of the first 160 seeds, 26 failed because the checker could not read what a liar's app had published, and passed once it could.

| Bug put in on purpose | Seeds that caught it |
|---|---|
| A second batch may overtake one that is stuck at a frozen holder. | 6 of 40 |
| A successor does not wait for the group's earlier consumers. | 1 of 30 |
| It does not allow for the last holder's heartbeats. | 0 of 41 |

So consumers now also lose touch with their coordinator, and ask who leads only after an error. The second bug is then caught by 5 of 12 seeds, and the third still by none of 30.

The test of a compacted topic first let 31 days pass with the nodes off. Its ordinary topic then did not expire either, because records age only while checkpoints witness it.

It does not cover `KafkaConnection`, logins, kafkajs's or librdkafka's ways of retrying, producers that give up, several groups of nodes, or recoveries.
