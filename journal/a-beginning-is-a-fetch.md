# A beginning is a fetch, in one partition

**The problem.** [Naming the reading connection](naming-the-reading-connection.md) let a running group with `latest` keep its place. But it inferred the group's setting from one partition, and then gave out every end that anybody had looked up under the group's name. It also refused every client that it did not know to be hurt by that. Six bugs came of it: [GW-301](bugs/bug-gw-301.md), [GW-302](bugs/bug-gw-302.md), [GW-303](bugs/bug-gw-303.md), [GW-304](bugs/bug-gw-304.md), [SPEC-301](bugs/bug-spec-301.md) and [SPEC-303](bugs/bug-spec-303.md).

## The choice

The gateway no longer has an opinion on a group's setting. It stores two facts for each partition.

| Fact | Note | What it may cause |
|---|---|---|
| The first end that a member may have looked up | `ofRunFrom` | A member that fetches from a later end is sent back. It is given to others only once no record lies before it. |
| This member has fetched from an end that it had looked up | `ofFetcher` | That end is given, while the member is present or this gateway has followed its run. |

So a wrong look-up can only make a member read from further back. A fetch counts if it has the member's client ID, and comes on the connection of the look-up, which has named the group. The stored offset is the lowest from which that connection has read.

Only clients that are known to bear it are told that this is not their coordinator.

## Options

| Option | Outcome |
|---|---|
| Store nothing at a look-up | A member that is paused, or whose gateway dies before its first fetch, would skip again. That was GW-805. |
| Keep one proof for each member, and add the partition to it | A successor that seeks to the end in one partition would be given its forerunner's end in another. |
| Let kafkajs's look-up count as its beginning, as before | sarama shares its connection too, and looks up the end first whatever its setting. A gateway that died between its two look-ups would have made it skip. kafkajs now begins when its client ID fetches from that offset. |
| Store the end at every stranger's look-up | sarama looks up one partition after another, and each would wait for a write. Only a look-up that was held for a member is stored so. |
| Refuse nobody who gives no name | kafka-python and aiokafka would lose their place behind a standby, which they ask about half of the time. |
| Know Python's clients by their client ID, or by the version of their join | Apps set the ID, and kafka-python 2.0 joins in the same version as kafka-go. Their subscription differs, and is what the gateway goes by. That is still a habit of a library, and no fact of the protocol. So a group whose members have left at three refusals in a row is spared too, for a minute. |

## Costs and limits

- A partition takes two notes, so a table holds the beginnings of 4,096 partitions without a commit, where it held 8,192.
- A member that had only looked an end up costs its group one more rebalance, if records have come since. So does a gateway's restart once the member that began there has gone, and the upgrade, since earlier gateways stored no fetcher.
- An app with `earliest` that seeks to a partition's end once is given that end there at a rebalance, where Kafka would send it to the start.
- A consumer that is no member, has the group's ID and the member's client ID, and fetches from the end is taken for it, unless the member has looked up the start alone.
- **KN-21 stays.** By reading, franz-go fetches on a connection that says nothing of its group, and looks up on one that its admin calls share. Its default client ID is the same in every app, so another group's fetch could pass for its own. It is treated as Kafka treats it.
- The package has grown. The inference is gone, but each partition now has its own proof, and each connection is followed more closely.

## What a second reading found

A model that had not written the change read it, and found four faults, which are mended.

- A monitor with the member's client ID that looked up the start kept the member's beginning from counting. Only a look-up of the start alone does that now.
- Such a monitor still hid the lag of a group that had paused in every partition. A look-up of the start now makes the lag count from there.
- kafkajs writes its assigner's version into its subscription, so not only version 0 is known now. With user data as well it still looks like kafka-go.
- Three consumers that were stopped at their start ended the refusals for their group until the gateway was restarted.

## Tests

`GroupStartsTest` has the cases. `SeededGroupStartsTest` takes groups through seeded look-ups, pauses, seeks, commits, monitors, rebalances, growths and takeovers, and judges each first fetch by Kafka's rule. That rule is written down in the test, and no Kafka broker runs beside it. It has one member for each group, and no expiry.
