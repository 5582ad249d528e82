# Periods, copies and archives, with a member frozen

A model that had not written them read `PeriodProof`, `PeriodProver`, `Renewal`, `ArchiveRenewal`, `ExportFollower` and the node's signed word at bdbfdbb20, and then ran the commands. It found no fault.
[Another reader](reading-the-growth.md) later found one where periods meet a new seat.

The exchange had four members and two groups, on crowded cores. A topic of 40 partitions lay in both groups, and took 6,000 messages over 72 s.

| Case | Result |
|---|---|
| `export --follow` is killed with SIGKILL and started again, and one member is then frozen for 50 s | The copy has each of the 6,000 messages once. |
| `export --since 1h` under load, with that member frozen | It took 20 s, and is `WHOLE`, with messages 1 to 3,100. |
| `find --contains` and `anchor`, likewise | They took 9 and 14 s. All 11 matches were found and anchored. |
| One period is deleted from the middle of the copy | `verify` names the gap. |
| A thirteenth month, an unknown topic, times in the wrong order, an end in the future, and a folder that exists | Each is refused within 3 s, and writes nothing. |

**Not tried:** a member that lies about a topic's ends, a recovery, nodes of the previous release, thousands of partitions, and a disk that is really full.
