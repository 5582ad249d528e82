# Private topics, and what a name promises

## The problem

Trials with ordinary Kafka programs showed five ways in which a default hurt a member that had done nothing wrong.

| What was done | What happened |
|---|---|
| Spring Kafka made retry and dead-letter topics beside a closed topic. | A rival read the failed message, and another published a "retry" that the owner's listener processed. |
| A rival created `releases` first, with a retention of 1 s. | The README's sample was acknowledged, and its message was gone 15 s later. |
| A rival published 4 MB to a shared topic with a limit of 1 MiB. | The owner's message was gone within a minute. |
| A rival created `Customs.releases` and `customs_releases`. | Both stood beside `customs.releases`. |
| An app asked for `retention.hours=8760`. | The topic kept 30 days. |

## Who may use a new topic

The default could live in the log's rules or in the clients. A rule would have needed a level, and a second meaning for a missing list. So clients write both lists, and the log is unchanged.
A command that is encoded by hand without readers names nobody. Refusing to encode it was the other choice, but that gains no safety, and about 150 places in tests log such commands without caring who reads.

`createTopic` compares the owner and every term. It could have skipped the lists that the caller left out, which would have spared old programs a change. But such a caller now expects a private topic, and would have been handed an open one.
Comparing only the present terms would stop every app that creates its topic at each start, on the day that a quorum adds a reader. So the terms at creation count too.

## The least age

Forbidding a size limit in shared topics would have needed no new field, but would have taken away their only bound on a partition's room. A limit for each member cannot be had, because only the start of a chain can be trimmed.
So the size limit now spares what is younger than a least age, and a flood waits on its own member's share.

Checkpoints state their retention, so the obvious layout would have changed a signed format in three verifiers. It would also have been wrong: marks are kept for each thirty-second of the size limit, and with a least age a flood can exceed that limit without bound.
Such a topic's checkpoints therefore state no size limit. (They state it again, since the least age has had to [age in strides](checks/the-eleventh-reading-of-the-core.md).) Their marks thin out geometrically, at the price that a trim may keep half as much again as it must.

The rule binds only new topics. A quorum may still put a size limit on a shared topic, since that is how it makes room on full disks. The simulator uses that to keep its prompt trims by size.

## The gateway

A gateway could have put every user's topics into a namespace by renaming them. But then receipts, native clients and Kafka clients would disagree on names. It refuses another member's common name instead, unless that is listed.
A rival can still take such a name first and so stop an app, loudly. A name in the member's namespace is safe from that.

The list of all topics leaves out even those that the app may only publish to. Otherwise a rival's letterbox that matches a pattern would stop the consumer, as a private topic did.

A compacted topic is one that keeps everything for ever. Showing `compact` for every such topic would have saved a flag in the log, but a tool that copies a topic's settings would then compact a copy that must be whole. So the creator's word is recorded.

None of these changes is on the path of a message, apart from one comparison of names in the gateway. Their cost was not measured.
