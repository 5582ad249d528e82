# Test of the fixes to Kafka groups and native readers

This tested the fixes of GW-1601, GW-1602, CONN-1602, LIB-1504, LIB-1506, LIB-1601, LIB-1602, LIB-1603 and LIB-1651, and the change to `StartWatch` in b81b25b44.
Every run had four real nodes. The commits were c1d2a807f, d1809a671 and 9245613a2, with 24b0ea64c for comparison.

## Finds

| ID | How bad | What happens | State on 9245613a2 |
|---|---|---|---|
| GW-1701 | High, a regression of da9eedcfe | After a freeze of the gateway or an outage of the nodes that outlasts its session, a librdkafka group with `latest` skips acknowledged records in a partition without a commit. | Fixed by 68a3be164 |
| GW-1702 | Low to medium, a regression of b81b25b44 | A monitor with a group's `client.id` asks for the earliest offset as the group begins. The group then skips records at a later rebalance. | Fixed by 68a3be164, but for the first three seconds, which were not tested |
| GW-1703 | Medium, a regression of da9eedcfe | A static librdkafka member gets a fatal `FENCED_INSTANCE_ID` after such an outage. A frozen Kafka broker does that too. | Fixed by 68a3be164 |
| LIB-1701 | Low, no regression | A running lone reader is stopped after an outage in which the gateway restarts, though Kafka's consumers of its name read only another topic. | Open |

Each find repeated, and its control passed.

## What held

- **The fix of the three regressions.** Their scripts are right. So is a script with 27 librdkafka groups, which have sessions of 8 to 25 s and include static, cooperative and busy members. It ran once each with an outage of the nodes, a frozen gateway, a takeover and a restart. With the outage, 17 of those groups failed before the fix, and 3 on 24b0ea64c.
  The first runs with a takeover and a restart reported two busy groups as failed. The script slept a second time on a record that came again. It was changed to sleep once, and both runs were made again.
- **Generations and owners.** Nine Java members of three groups went through 13 random kills, freezes and outages, with two gateways, on d1809a671. No generation fell, no partition had two owners, and each group got all 4,181 acknowledged records.
- **Other clients.** aiokafka and kafka-python skipped nothing after a freeze or an outage of 55 s.
- **Waiting members.** librdkafka members stayed out beside a lone reader and a shared group through an outage of 35 s and a restart of the gateway, in three runs. Their apps get an error event, `COORDINATOR_LOAD_IN_PROGRESS`, as on 24b0ea64c.
- **Further resumes.** Six lone readers resumed again 70 times, of which 36 failed on purpose. No waiting member got in, and all followed once the readers had died.
- **Positions beside commits in another topic.** In two runs on d1809a671, 82 resumes, about 9,700 loads and 340 reads by Kafka clients showed no position before a confirmed save. Processes were paused at random meanwhile.
- **The first finders' scripts.** Those of GW-1601, LIB-1601, LIB-1602 and LIB-1603 are right on 9245613a2, in one run each.

## Not run

The scripts of GW-1602, CONN-1602 and LIB-1504 were not run again, and neither was Connect itself. No run had kafkajs, several groups of nodes, or a gateway of the previous release.

## Leads

- An app that called `load` in a tight loop got bursts of "Too few members answered", once with "cannot reach" all four members. No more than one process was paused at a time, for 0.8 s. It is the same on 24b0ea64c, and the cause is not known.
- A lone reader is fenced by a Kafka commit under its name in another topic, as the guide allows. In one run `tally subscribe` ended with a stack trace there. The log was not kept.
- By reading, 68a3be164 widens CONN-1111 from 30 s to five minutes after a lapse. The known issues say so.
- By reading, a group's generation begins again if all its consumers time out at a takeover. Connect could then show stale states as in CONN-1602.
