# What kafkajs does not say

NEW-KAFKA-30, -31, -60 and -91 to -93 and KC-20 have one cause. A send of kafkajs has nothing that names it across its tries. Its partitions and timestamps are chosen anew at each try, and its sequence numbers are lent to the next send meanwhile. Only the key, the value and the headers stay, and an app may send those twice.

## Why no gateway can be right

Each row has two runs, in which the gateway receives the same bytes at the same times. Whatever it does, it does in both.

| Bug | One run | The other | If it takes them for the first | If for the other |
|---|---|---|---|---|
| [NEW-KAFKA-30](bugs/bug-new-kafka-30.md), [-91](bugs/bug-new-kafka-91.md) | The app sends a record twice, 30 s apart. | It sends it once, and the answer is held up for 30 s. | A double | An acknowledged record is lost |
| [NEW-KAFKA-93](bugs/bug-new-kafka-93.md), [-60](bugs/bug-new-kafka-60.md) | The app gets its answer, reconnects, and sends the record again. | The connection breaks in place of the answer. | A double | An acknowledged record is lost |
| [NEW-KAFKA-92](bugs/bug-new-kafka-92.md) | The app repeats a record on a new connection, is refused, asks for the partitions, and tries again. | Two old tries arrive late, and between them another send's question. | A double | The send can never succeed |
| [NEW-KAFKA-31](bugs/bug-new-kafka-31.md), KC-20 | A retry is stamped anew, by a clock that is right or wrong. | The app stamps a second, equal event, which is lent the first one's number. | A wrong timestamp | The producer stops at every lost answer |

A third way is to refuse the request, which loses and doubles nothing. But the first run of each of the first three rows has no fault, so a correct app would fail on a healthy exchange. That was [built and deleted](kafkajs-without-guesses.md) for the first row. For the second it is in force, and NEW-KAFKA-93 is its price. So the claim is not that no gateway can avoid every double, but that none can do so and also take every send of a correct app.

A fourth way is to ask. The one thing that differs between the runs is the client's next number in the first try's partition, and only a batch for that partition shows it. The gateway cannot order one. It can only change the list of partitions, which the app's own partitioner may ignore, and whose turn any other send may take.

## What else was weighed

These were rejected by reading kafkajs 2.2.4.

| Idea | Why not |
|---|---|
| Show a leader for one partition only, so that no record without a key can move | All such records of a producer would go to one consumer. The app's own partitioner is not bound by it. |
| The same only while a retry is awaited, for NEW-KAFKA-60 | It would lead back the default partitioner's single records. But no request says that its app names partitions, and such an app's other sends would find no leader meanwhile. An own partitioner would still run out of tries. |
| Refuse a changed timestamp once, for NEW-KAFKA-31 | The next try of a retry has yet another timestamp, and so has the app's next equal event, which is lent the same number. |
| Show the count from before a growth, so that a key's retry comes round | `findLeaderForPartitions` drops the records for a partition that is not listed, and the send succeeds. Records that name a new partition would be lost. |
| Answer a moved retry with the first try's offsets, which kafkajs would pass on | That is the last column above. |
| Learn how far a producer's clock is off, for KC-20 | An app that stamps events five minutes back looks the same, so NEW-KAFKA-31 would reach every app that sets timestamps. |

[The guide's lines](../docs/guides/gateway.md#kafkajs) end all but KC-20, because they give a send fixed partitions and numbers.
