# Testing groups through outages, and Kafka's frameworks beside encrypted topics

A tester ran commit 391f78ea3 with four real nodes in one group, and one or two gateways. The machine was heavily loaded throughout.

## The finds

Each showed in two runs of two of its final script, and its control passed once. The causes are from reading the code and the clients' logs.

| ID | What happens | It takes |
|---|---|---|
| GW-1602 | A running Kafka group skips acknowledged records in a partition without a commit. | An outage that outlasts the session, and a consumer that is busy for 30 s more |
| CONN-1601 | A Streams join misses 80 or more of 100 matches, and gives no error. | Two encrypted topics that the Java library publishes to |
| CONN-1604 | A Connect sink of a plain topic drops its dead letters, and commits past them. | A rival that lists the member as a reader of any encrypted topic |
| CONN-1603 | An encrypted record is copied into a plain dead-letter topic, and lies on a rival's disk. | An origin header from an earlier failure |
| GW-1601 | A partition has two owners for 42 s, although both sent heartbeats throughout. | An outage that outlasts the session |
| CONN-1606 | MirrorMaker logs hundreds of records twice, although it is not killed. | No gateway for 25 s |
| CONN-1602 | Connect shows failed tasks as running on a dead worker. | A takeover, which sets the group's generation back, and then a worker's death |
| CONN-1605 | A Streams job that only copies bytes dies, in two of three cases at every restart. | A rival's record that the gateway serves but does not take back |
| LIB-1603 | A shared group's subscriber stops with `FENCED`, although nobody has moved its position. | A Kafka commit under its name in another topic, and a pause of a second |
| LIB-1601 | A native reader is told that Kafka's consumers read a topic which they have never read. | A gateway's restart, and any later rebalance |
| LIB-1602 | A native reader starts beside Kafka's consumers of its name, and both get the messages. | A frozen holder |

With Kafka's own broker in the gateway's place, GW-1601, GW-1602 and CONN-1602 did not show, in one run each. CONN-1606 was compared later, and [Kafka has it too](../bugs/bug-conn-1606.md).

A first script for GW-1602 showed it in only two runs of four. Its consumer's busy time depended on how many records one poll brought, so the final one fixes that time. The run against Kafka used the first script. Two first scripts for LIB-1603, which paused nothing, did not show it.

## The runs under load

Two runs, of four and five minutes, had idempotent Java producers and a native publisher, on plain and encrypted topics. Their readers were a stateful Streams job with a repartition and a standby, three Java groups (eager, cooperative and static), and shared native groups that had the name of one of those. Consumers kept leaving and joining.
The faults were kills and freezes of the holder, kills of one node and of all, a freeze of two nodes, and kills of Streams processes that came back with no state.

A checker compared every acknowledgement and delivery with the log. None of 130,532 records was lost, doubled or reordered, and no send failed. Every reader got everything, and none got a record from before a confirmed commit or save. No partition of a Java group had two owners, and Streams' state had no gap. About 3,400 look-ups of ends and positions were never behind a confirmed one. The runs showed LIB-1601 and LIB-1603.

## What else held

Each of these was run once.

- Groups of kafkajs, librdkafka, kafka-python and aiokafka, with `latest` and no commit, skipped nothing. The faults were outages of 15, 40 and 70 s, a gateway that was down for 10 and 25 s, and one that was frozen for 40 s.
- MirrorMaker with the guide's settings lost and doubled nothing through a kill of the holder, a freeze of the holder for 25 s, and an outage of 25 s.

## Leads

These are from reading.

- The merge behind LIB-1603 could also make a subscriber resume before a confirmed save, or `load` give an old position.
- A group that an outage has emptied (GW-1601) lets in a reset, a deletion, a native reader, or MirrorMaker's old offsets. Consumers that a new gateway awaits time out during an outage too.
- A standby serves fetches and look-ups, but only the holder notes where a group begins. So a consumer that stays with a gateway that now stands by may skip records in a new topic at its next rebalance.
- A Kafka commit that is refused because its table is full may take effect all the same, through the write that fences a native reader.
- A topic that the gateway encrypts unasked may list publishers of another member, who get no key.
- Spring's dead letters and retries probably have CONN-1603 too, and Connect's sources CONN-1606.

## Not tried

Seven members, several groups of nodes, liars, recoveries, logins, wrong clocks, distance, growth under load, Spring Kafka, kcat and Connect's sources were not run.
