# One cluster for Kafka's clients, and a broker for each group of nodes

## The problem

The gateway chose the brokers that it showed by the name that a connection had given. franz-go 1.22 gave its name on only some, saw two clusters, and hung ([OUT-11](bugs/bug-out-11.md)).
And one connection carried all groups of nodes, so batches for a silent group were refused, and Java's client sent them again in reverse ([GW-701](bugs/bug-gw-701.md)). Three fixes of that had each guessed by time which batches a producer had given up.

## Who sees what

| Request | Brokers | Why it differs |
|---|---|---|
| Any that is not below | Each gateway, under an ID that follows from its address | |
| Metadata 6 without a name | The leader alone, as broker 0 | It may be kafkajs, which [must see one broker](bugs/bug-new-kafka-61.md). |
| FindCoordinator 2, or Metadata 7 or 8, without a name | The same as the first row, but the leader is broker 0 | kafka-python and sarama ask for a coordinator just as kafkajs does. |
| From Java's client | Each gateway, once for each group of nodes that hosts the topics asked for | It sends refused batches again in reverse. It gives its name on every connection. |

Nobody sees a leader epoch. With one group of nodes, the last row is the first.

The first plan gave broker 0 to Metadata 6 and FindCoordinator 2 alone. By its source, sarama drops a coordinator that its next list of brokers lacks, so the third row stays.

## The options for GW-701

| Option | Result |
|---|---|
| Refuse, and sort the retries (`RetryOrder`) | It left GW-701 and GW-1201, with 144 lines and four time limits. |
| Hold the batch on the one connection | The order is kept, but the producer stops in the healthy groups too. See [REV-9](bugs/bug-rev-9.md). |
| A broker for each group | The order is kept, and the healthy groups go on. It costs time when a gateway freezes. This was chosen. |
| The same, but only once a connection has sent a batch without idempotence | Not built. The leader would change while batches are under way, which reorders exactly those producers. |
| The same for every client | Not chosen, as librdkafka keeps its order without it. A wrong guess was that it could not take two brokers at one address. kcat published to all four groups that way. |

## What a frozen gateway costs

A client that looks for a new leader prefers a connection that is open and idle, and otherwise picks a broker that it has not tried. Each of the frozen gateway's names can cost it one `request.timeout.ms`.

The runs had four members in four groups, two gateways, and twelve Java producers for each cell, with a timeout of 4 s and `reconnect.backoff.ms=500`. The holder was stopped with SIGSTOP. The cells give the median and the longest wait for the next record, in seconds. Each row is one run on a crowded machine.

| The brokers that are listed | A topic in one group | Four groups, all busy | Four groups, three idle |
|---|---|---|---|
| One for each gateway, as before | 4, 4 | not run | 4, 4 |
| One for each group of the holder, and one for the standby | 13, 18 | not run | 18, 18 |
| One for each group of both | 8, 13 | not run | 17, 22 |
| Of both, but only the groups of the topics asked for | 4, 5 | 4, 5 | 13, 18 |

The third row was landed first. Only the measurement showed that it slowed even producers that use one group, and the last row replaced it. What is left in the last column is the price of the fix, and is listed under [KC-18](bugs/bug-kc-18.md).
To close idle connections would end it, but a batch that crosses such a close is sent again out of order.

## Two slips of the prototype

- It listed a group's broker only in answers about that group's topics. An admin client looks leaders up in a list for which it has named no topic, so such a list now has all of them.
- It added the group's number to the ID. Hosts whose names differ by one in the last character have neighbouring IDs, so one gateway's second broker would have been the other's first.

Both were found by reading.
