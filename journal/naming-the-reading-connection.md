# Have the reading connection name its group

**The problem.** After a rebalance, a group with `latest` and no commit must be given the end at which it began, and one with `earliest` must not. No request states that setting, and no look-up or fetch names a group.
The gateway guessed by host, client ID and time, which left [GW-805](bugs/bug-gw-805.md), [CONN-1111](bugs/bug-conn-1111.md) and [CONN-1116](bugs/bug-conn-1116.md). [An earlier page](where-a-group-began.md) proved that no rule can do better on the same requests. But the gateway's answers decide which requests come.

## The choice

1. **`FindCoordinator` names a group, and clients send it on a connection on which they read.** Before a member is told of no offset, it is answered `NOT_COORDINATOR` until as many connections have asked the holder as members have been refused (`NamingRound`). A standby hangs up after such a question, or after the second in a row if the client could be kafkajs.
2. **An end is stored when that connection looks it up, and given only once a present member has fetched from an end.** The proof is a note with the hash of that member's ID, so it holds at the next gateway for as long as the member does.
3. **Without that proof the member is told of no offset.** If it begins lower, the stored end is dropped. If it begins at a later end, its fetches and commits are refused, its generation ends, and it is given the stored one (`Beginnings`).

The notes are rows of the existing kind. An end that an earlier release stored has no proof, so it goes through the third step and needs no conversion.

## Options and numbers

A probe with two gateways and five clients counted the consumers whose connection had named their group by its look-up.

| Option | Outcome |
|---|---|
| Take whichever connection happens to ask | 22 of 50. |
| Refuse until the question reaches the holder | 31 of 50 within six refusals, since clients keep asking the standby. |
| And let the standby hang up | 99 of 100 within six. The limit is now 24. |
| Delete the guess, and do as Kafka does | Of ten records that were published during a rebalance, Kafka 4.4 delivered none, and the gateway all. |
| Store a start only at the first fetch, as planned | A member that had only looked the end up would still skip. The second and third steps close that too, for one more write. |
| Doubt the end whenever a new member joins | Each scaling up would cost a second rebalance, and clients that drop their ID when dismissed would be dismissed for ever. Not built. |

On real processes, Java's client, librdkafka, kafka-python, aiokafka and kafkajs each ran three groups of two members that never commit: with `latest`, with `earliest`, and changing from the one to the other.
A stranger read from the start, each of two gateways was killed, and then all consumers were replaced while both were down. In the end all 15 groups got just what they should, with one group of nodes and with two. On the previous release, with an earlier form of the script, four were wrong: three that had changed to `earliest` missed their backlog, and kafkajs's with `latest` got none of the records from before its replacement. Each figure is of one run.

## What went wrong on the way

- **The standby at first hung up after every such question.** `SearchForTheCoordinatorTest` failed, because kafkajs uses that connection for its group too.
- **Then it hung up only at the third,** because librdkafka logs a misleading hint about its security settings when a young connection ends. But librdkafka asks once a second at most, and doubles its pause at each refusal. Of 24 members, 10 took over 15 s to begin. With a hang-up at once, and a wait of up to a second before each further refusal, the slowest took 9 s and most under 4. The two changes were not measured apart.
- **That made kcat stop** in one of three starts at a standby, with all its brokers down, as it had yet to hear of the holder. librdkafka is now hung up on only once it has asked for the brokers, and a fresh probe has found the holder serving.
- **It also stranded Java's client,** which `GatewayClusterTest` showed twice as two owners. The standby hung up just as the holder had died, so the client forgot all brokers but its dead bootstrap server. The fresh probe now holds for every client. With it alone, though, librdkafka only reconnected to the standby, and 14 of 20 groups took over 45 s to go on, until its look-up was held instead.
- **Python's clients drop their IDs when they are sent back.** Their run then seemed to end, and they were doubted and sent back for ever. Two runs passed by luck, as no record had come to the partition that had an end. A group now stays known until its next assignment, and the script publishes to every partition.
- **kafkajs joins again when it is refused,** which would never end. It is not refused, since it has named its group on the connection on which it joined. Its look-up there counts as its start.
- **Java's client is now shown a broker for each group of nodes,** and so reads on several connections, of which one names the group. A connection that has named a group is therefore shown one broker. The refusal closes the member's connection, which makes it ask for the brokers again, and only a later question counts (`GroupOfAConnection`).
- **A question to the members before each first join changed the order of joins,** which `ManyConsumersTest` noticed. Joins now share that question, and keep their turns.

## After a recovery

For 30 days after a recovery of the registers, every group without an offset was given the start, since its first commit might have been lost. A new group with `latest` got 17 of 17 old records.
A member's ID now ends in the count of recoveries at which its group's run began (`RunOrigins`), and only an older run is given the start.

## Costs and limits

- A member without an offset takes one to several seconds longer to begin if there is a standby, and logs that it has lost its coordinator. If it is closed just then, it does not leave its group, which `GroupUpkeepTest` showed. A replaced one with `latest` takes one more rebalance, which for Python's clients lasts a session.
- A group that was stopped during a recovery, and has lost all its commits, looks new. So does one whose gateway, claim and member IDs were all lost. Its own setting then decides, and the gateway logs a warning.
- A client that fetches where it never asks for the coordinator is treated as Kafka treats it. By reading, franz-go is one, and was so before.
- Members are counted, since nothing ties such a question to one of them. A tool that names the group in the same moment can stand in for a member, whose start is then not seen.
