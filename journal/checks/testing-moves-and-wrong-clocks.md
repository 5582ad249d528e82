# Testing moves from Kafka, and gateways with wrong clocks

A tester ran commit 4b8dffdf1 with four real nodes in one group, and one or two gateways. Relays added distance between apps and nodes, and libfaketime gave single processes a wrong date. The machine was heavily loaded throughout.

## The finds

Each showed in two runs of two, and its control passed: once each, and twice for CONN-1404. The causes are from reading.

| ID | What happens | It takes |
|---|---|---|
| CONN-1401 | A group skips all that is published during its move from Kafka, and gets no error. | The guide as it is, and a group with `latest` that has no commit or whose name begins with `connect-` |
| CONN-1402 | An encrypted topic that is created on first use never gets its key, so its records time out. | A gateway's death during the creation |
| CONN-1403 | A gateway refuses every record, or acknowledges a timestamp that readers are not shown. | A gateway's clock that is two hours off |
| CONN-1404 | kafkajs is told that a logged record is out of order. | A takeover by a standby whose clock is 90 s behind |
| CONN-1405 | Idempotent producers of kafka-python and aiokafka fail every record without a key. NEW-KAFKA-50 names only kafkajs. | A recovery that loses nothing |

## The runs under load

Two runs had the Java library's publishers, lone readers and a shared group, with producers and groups of Kafka's Java client, librdkafka, kafka-python, aiokafka and kafkajs. They used a plain and an encrypted topic. A checker compared every acknowledgement and delivery with the log.

- The first had three kills of the holder, a freeze, two growths, a change of readers and a killed native app. One gateway's clock was 40 minutes behind, and one native app's 10 minutes. None of 14,406 records was lost, doubled or reordered, no send failed, and all eight readers got everything. Its Streams job never started, through a mistake in the script.
- The second had a round trip of 300 ms, a freeze, a growth, a kill and a recovery that lost nothing. One native app's clock was 20 minutes ahead. None of 11,300 records was lost, doubled or reordered. It showed CONN-1405. Six of nine readers got everything, and the others are among the leads.

## What else held

- A group with a commit and an ordinary name skipped nothing in three moves by the guide's settings.
- A gateway whose clock was 25 or 40 minutes behind, or two hours ahead, served producers and a group whose own clocks were right. Each was run once.
- A standby whose clock was 90 s ahead recognised kafkajs's retries, in one run.

## Leads

- In the second run under load, kafka-python's group read the old partitions to their ends, and nothing of the added ones in about 90 s. In one separate run without a recovery, eight such groups all found the added partition.
- In that run under load, Streams and kafkajs's group were still far behind at the end. What they had read had no gap. The holder reported twice more that it reached no quorum after the recovery.
- With a round trip of 600 ms, no fault and a stream of new idempotent producers, a gateway's `/ready` failed about 40% of its probes, in two runs. It failed none at 300 ms or with no delay. Commits and sends succeeded. The machine's load may have played a part, and the cause was not looked into.
- MirrorMaker's default `groups.exclude` should also make a moved Connect sink write its whole topic again.
- The guide does not say what becomes of a Streams job's state and offsets when it moves.

## Runs that gave no verdict

- In the first run under load, the frozen gateway woke early and shut down, just as the shell that had started the script ended. That was probably a signal from the shell. It did not happen in the second.
- One run of CONN-1405 found a port taken, and one run of the script for distance had a wrong setting.

## Not tried

Connect's own workers, stateful Streams jobs, MirrorMaker through faults, a recovery with a loss, several groups of nodes, seven members, liars and logins were not run. The guide's checks with kcat and Kafka's shell tools were not typed. A client made the check of step 4.1 instead, and step 4.3 was left out.
