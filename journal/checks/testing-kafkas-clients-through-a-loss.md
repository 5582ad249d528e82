# Testing the clients and connectors with two groups of nodes

A model that had not written them tested commit 7e97db113 on real processes. Every exchange had four members and two groups of nodes.

## Finds

All six take a recovery with a loss, in another group than that of the registers. Each showed in two runs of two, and its control passed once.
The first run was an exploring script. The second and the control ran the six scripts' stories together on one exchange, and no script was run alone.

- CONN-701: a Kafka group that commits during the outage skips records afterwards.
- CONN-702: a consumer that starts in a short stall after the recovery skips records.
- CONN-703: a monitor's request for a group's offset makes that group skip records.
- CONN-704: records with `acks=0` that were kept through the outage are dropped.
- CONN-705: the admin client shows no lag for a group with unread records.
- CONN-706: an idempotent librdkafka producer hangs without an error.

## Runs

| Run | Outcome |
|---|---|
| Kafka consumers, three kinds of producer and two native readers went through a recovery with a loss. | It showed all six finds. The producer with acknowledgements and without idempotence lost, doubled and reordered none of 3,530 later records. A lone and a sharing `tally subscribe` stopped aloud, as they should. |
| MirrorMaker copied from Kafka's own broker into a Streams job and a Connect sink. It had the guide's properties, with a second topic and a quicker refresh of topics. That topic grew, the holder was killed twice, once while group 0 was down, the job was killed and restarted without its state, and the registers' group was recovered without a loss. | It held. Both topics' 5,291 records were copied exactly, the job and the sink had them all, and the group's copied offsets were right. |
| The six stories ran together. | The first try gave no verdict, because of a wrong setting in the script. The second showed all six, and the control passed. |
| Two gateways were 20 to 400 ms from the members. They went through two kills, a growth and a cut of 8 s. | It held. The idempotent producer's 4,375 records were logged once, in order, and all were read. Without idempotence, 15 were doubled and none was lost or reordered. With `acks=0`, 52 were lost, all around the two kills. |

## Leads, and what was not tried

- By reading, a new idempotent producer might be given the ID on which CONN-706 hangs, so that a restart would not help. There was no time to run that.
- By reading, CONN-701 needs no restart of the gateway if that commit is a new group's first.
- By reading, a reset with `--shift-by` after a loss starts from the lost offset of CONN-705, and stores the result under the new recovery.
- A group's generation begins again at a takeover, which may mislead the cooperative assignors of older clients.
- The six finds were not tried with one group of nodes, or with Kafka's Java client. Streams and Connect did not go through a recovery with a loss.
- The Java library was read in part, and run only through the gateway and the commands. kafkajs, kafka-python, aiokafka, liars and distance between the nodes themselves were not run, nor were the shell commands of from-kafka.md's steps 3 and 4.
