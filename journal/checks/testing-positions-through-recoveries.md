# Testing the clients and connectors through growths, changes of keys and recoveries

A model that had not written them tested commit 44449001f on real processes. Every exchange had four members, and the machine was heavily loaded.

## Finds

Each showed at least twice, and its control passed.

- CONN-1001: a Java group member that commits offsets without epochs skips records after a recovery with a loss.
- CONN-1002: Kafka groups and native readers skip new records after a recovery has lost their first positions. OPS-1002 appears to be the same bug.
- CONN-1003: after a recovery that lost nothing, a confirmed first commit is undone and called diverged.
- CONN-1004: Kafka's tool shows no lag in an added partition, and the guide's `--to-current` skips its records.
- CONN-1005: a native reader skips a moved group's backlog, and `tally lag` shows 0.
- CONN-1006: after a loss, Java consumers get `CORRUPT_MESSAGE` and do not go back. That ends Streams jobs and Connect sinks.
- CONN-1007: a sharing subscriber keeps a partition that it has stopped reading.

## Runs under load

These had two groups of nodes, a plain and an encrypted topic, two gateways, an idempotent librdkafka producer, a cooperative group, a consumer of receipts, two sharing subscribers, a lone reader and another member's subscriber.
The checker looked for lost, doubled and reordered messages, wrong offsets, skips, reads before a confirmed save, wrong answers about receipts and spans, and two writes from one version of a register.

| Faults | Messages | Outcome |
|---|---|---|
| Growths, new topic keys, node keys, app keys and an authority key, void credentials, takeovers, freezes, and a recovery of each group without a loss. | 7,630 | It held. 153 sends failed with an unknown outcome after new app keys or a recovery, as is documented. The Java publishers did not start, because of a wrong option in the script. |
| Clients were frozen through three changes of node keys, a new topic key and a growth. Group 0 was down for 45 s, and each group was recovered without a loss. | 24,906 | It held, also for three Java publishers, their receipts and a register. No send failed. |
| The registers' group was recovered from backups, while the topics' group ran on. | 15,764 | No message was lost, doubled or skipped. Positions and the register went back to the backups, as that loss implies, and 332 Kafka sends failed with an unknown outcome. |

## Other runs

- Seven Java consumers and two late groups went through a loss, which showed CONN-1001 and CONN-1002. Those of a lost topic or a lost growth skipped nothing once it was made again.
- The first form of CONN-1001's script and its control both passed, because it left out the gateway's restart. They showed CONN-1006.
- A Streams job and a Connect sink went through a loss. Both failed by CONN-1006, and skipped nothing after a restart.
- Large batches and values of 1 MiB went through the gateway to an encrypted topic. All 19,812 records were logged once, in order.
- A member was taken off an encrypted topic's readers and put back. librdkafka's consumer went on, aiokafka's raised the right error, and a sharing subscriber showed CONN-1007.
- Lone and sharing commands with `--max` handed 3,000 messages on exactly. `tally topic grow` refused both topics of registers. A proposal to grow them was mistyped, and gave no verdict.
- A group's generation begins again at a gateway's restart, which might have kept Connect from reporting failed tasks. It reported them, as it did in the control.
- Two runs under load did not start because a port was taken. One more was stopped, because its topics' names did not let them grow.

## Leads, and what was not tried

- In the third run under load, a restarted lone reader had not finished `resume` 15 s after its start, when the outage began. The load may explain that. It was not looked into.
- kafka-python once failed with `NoBrokersAvailable` at a gateway that had only just begun to listen.
- By reading, `ReceiptTopics.fetch` calls an offset out of range without the second look that other fetches take.
- By reading, a request for all of a group's offsets marks the recovery as checked for any connection. A consumer that assigns itself partitions could then store its lost offset under the new recovery.
- By reading, Connect's sinks and Spring Kafka are open to CONN-1001. No run showed that.
- kafkajs, Spring Kafka, logins, liars, seven members, distance and wrong clocks were not run. Streams, Connect and MirrorMaker did not go through a change of keys.

## The scripts on commit b8a16e388, which has the first fixes

Each was run once.

- CONN-1003 passes.
- CONN-1001 still fails: the group got 30 of 80 records.
- CONN-1006 still fails. Its fix had not landed.
- CONN-1005 gave no verdict, because MirrorMaker copied no offset in three minutes. The cause was not looked into. Since the earlier runs, the gateway has begun to keep all settings of connectors out of plain topics, and the script announces no encryption key.
- CONN-1002, CONN-1004 and CONN-1007 were not run there.
