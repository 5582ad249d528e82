# kafkajs without guesses

## The problem

kafkajs chooses partitions and timestamps anew at each try, and lends a failed try's numbers to its next send. To catch its moved retries, the gateway also took a pause, a slow answer or a gap between timestamps for a lost answer.
That failed correct apps with no fault ([NEW-KAFKA-48](bugs/bug-new-kafka-48.md), [-72](bugs/bug-new-kafka-72.md)), aiokafka's too, and moved a key ([-73](bugs/bug-new-kafka-73.md)). And [one lost answer stopped a busy producer with keys](bugs/bug-gateway-lent-numbers.md).

## The options

The scripts are in `testing/acceptance/src/test/resources/kafka/faults/`. In `soak.js` each cell has 800 sends and 16 faults on 15 partitions, and gives records lost / records doubled / sends failed. Each is one run.

| Producer | Kafka 4.4 | Before | No marks at all | Chosen |
|---|---|---|---|---|
| Keys, one send at a time | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Keys, eight at once | 19 / 16 / 16 | 0 / 0 / 364 | 0 / 0 / 0 | 0 / 0 / 0 |
| No keys, one at a time | 16 / 16 / 0 | 0 / 0 / 0 | 0 / 24 / 0 | 0 / 0 / 0 |
| No keys, eight at once | 16 / 16 / 11 | 0 / 0 / 35 | 0 / 24 / 0 | 0 / 0 / 5 |

With keys and eight sends at once, the gateway was also killed three times during 3,444 records. None was lost or doubled, and with `retry.retries` at 12 no send failed.

The prototype without marks was 826 lines shorter and halved the delay of a send without a key. It was not taken, because it doubles records after a closed connection, which is the common fault.

## What was chosen

- **A mark outlives the next request only on a sign of a fault:** a closed connection, an answer that asked for a retry or took nine tenths of its timeout, a frozen gateway, or a request that overtakes the answer or has its numbers.
  The price is that an answer which kafkajs gives up on unnoticed now always doubles a record without a key. Before, some of those were caught.
- **A request under used numbers is compared before any part is sent** (`WholeRequest`), and with keys it is told to retry. The prototype decided what is used as the request arrived, which missed inherited runs and batches that were still queued.
  Now each batch decides at the head of its queue, and asks the log about an inherited run.
- **A request without keys that is in conflict everywhere loses its own mark,** and is told to retry. At first it kept the mark, which led it back to the numbers that it could not have: 94 of 734 sends failed with eight at once. This rule alone brought that to 5 of 800.
  Two of those five were kafkajs's own "Broker not connected".
- **Used numbers go to new records only once the earlier send has been seen elsewhere** (`AbandonedNumbers`). The prototype gave them to any batch without keys. With marks that doubles, since the earlier send is led back and then has later numbers.
- **The list of partitions is still turned** after a lost answer. Without that, a default producer's send fails in any topic of over five partitions. `TurnedLists` keeps keys from being placed by it.
  Refusing keys had been taken out twice for reordering sends that are not awaited. It now follows only a fault, after which kafkajs's own retries reorder those too. It costs a gateway's first such request with keys a look at the marks.
- **A refused batch that comes back unchanged is taken,** if its client has not asked for the partitions in between. kafkajs always asks, and aiokafka and kafka-python would never come round.

[NEW-KAFKA-60](bugs/bug-new-kafka-60.md) and [-93](bugs/bug-new-kafka-93.md) stay open. Both follow a closed connection, and to end them would double records that are logged once today.

## What Kafka's own broker does

Five issues were closed without a fix, because Apache Kafka 4.4.0 does the same or worse to the same client. "Lost" means acknowledged and not in the log.

| Issue | Its story in `cases.js` | Kafka | The gateway |
|---|---|---|---|
| [NEW-KAFKA-30](bugs/bug-new-kafka-30.md) | no key, answer dropped, keys in use too | 1 doubled, 1 lost | 1 doubled |
| [NEW-KAFKA-91](bugs/bug-new-kafka-91.md) | key, partitioner deals in turn, answer dropped | 1 doubled, 1 lost | 1 doubled |
| [NEW-KAFKA-92](bugs/bug-new-kafka-92.md) | no key, first try of a connection arrives late | 1 doubled | 1 doubled |
| [NEW-KAFKA-31](bugs/bug-new-kafka-31.md) | equal records with own present timestamps | both have the first timestamp | the same |
| [NEW-KAFKA-80](bugs/bug-new-kafka-80.md) | `commit.js`: a Java consumer's commit arrives 5 s late | undone, for members of the group too | undone only for a consumer outside it |

`growth.js` lets a topic grow between two tries of a record with a key. In one run each, both Kafka and the gateway logged it in two partitions if the connection had closed, and once if the request had only timed out, or with the guide's partitioner.

Kafka's column was measured twice, with the same result. With the guide's remedy, every story of `cases.js` is clean on both. To repeat this, start one Kafka broker with `listeners=PLAINTEXT://127.0.0.1:PORT` and `advertised.listeners=PLAINTEXT://127.0.0.2:PORT`, and run these:

```sh
export NODE_PATH=$(tools/setup/npm-package kafkajs@2.2.4)
cd testing/acceptance/src/test/resources/kafka/faults
node cases.js PORT; node cases.js PORT remedy; node growth.js PORT; node commit.js PORT java KAFKAS_CLASSPATH
```
