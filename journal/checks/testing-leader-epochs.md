# Testing the fixes of the Kafka gateway and of saved positions

A model that had not written them tested commit 17dabbfb3 on real processes, with four members. It had 23 minutes of a crowded machine.

## Finds

| ID | What happens | Shown | Control |
|---|---|---|---|
| GW-805 | A running librdkafka group without a commit skips records at a gateway's restart. | In 9 of 18 groups, in three runs | Passed with `poll`, but see the leads |
| GW-804 | Passwords that begin with certain characters reach rivals' disks. | 5 of 5, in one run | Passed |
| GW-801 | A group of nodes that is down holds up and doubles a plain Java producer's other records. | In two runs | Passed |
| GW-802 | A monitor's questions keep writing to the registers. | In one run of four rounds | Passed |
| GW-806 | New records fail at every try behind one that another producer had logged. | In two runs | Passed |
| GW-803 | A Streams job is refused because of another job's name. | In two runs | Passed |

Only the scripts of GW-802 and GW-803 were run alone. The others' stories ran beside their controls on shared exchanges.

## The fixes

| Commit | What was done, and the outcome |
|---|---|
| 17dabbfb3, c3d715814 | Ten consumers of Java's client, librdkafka, kcat, kafka-python, aiokafka and kafkajs ran through a recovery without a loss, and then one with a loss and a restart of the gateway. None skipped. After the first, kafkajs, kcat and one of aiokafka read 50 records again, as documented. Two further Java consumers that had assigned themselves a partition and read nothing skipped 50, which is the known rest of NEW-GATEWAY-1. Two further groups with `latest` got none, which led to GW-805. Java and librdkafka read all from one member after both recoveries. Twins of librdkafka and kafka-python committed in turns without an error. OUT-7's script passed. GW-802 was found. MirrorMaker was not tried. |
| 8dbb344a6 | GW-803, GW-804 and GW-806 were found. A search of 1.5 million records took 3.7 s. A gateway that had reached no member refused kafka-python aloud, and served librdkafka 3 s after the nodes were back. The first try of GW-804 gave no verdict, because of an error in the script. |
| f920ed1b4 | Order held through a stall of 14 s, with one gateway and with two. GW-801 was found. |
| 73dec53da, 416cb3726, 59bd611b5, f8b0e95e1, 545a846f9, 74cbb8a3c, f3be461f9, 57c4c096f, 5137516e0 | Not tried. |

The scripts of GW-203 and GW-206, which 57c4c096f fixes, passed. Those of GW-202 and HIST-201 were not rerun.

## Leads

- One control of GW-805 failed: 4 of 8 groups with a commit each missed one record at the restart. They read with librdkafka's batch call. With `poll`, 16 groups missed none. Kafka's own broker was not compared.
- While the claim's group stalled, plain batches for another group waited 6 to 7 s on crowded cores. The guide says up to a second.
- By reading, a group's first commit at a new gateway, while the partition's nodes are down, stores recovery 0, and may later be set back without need.
- By reading, an aiokafka member's own call of `committed` may count as a check, as in CONN-703.
- By reading, `PlainCopies` believes the first header of origin that a dead letter has, which may be an older one.
