# The cases outside the promises

## The problem

Fourteen listed bugs, parts of two more, and two caveats each had a proof that no fix is possible. Several such proofs had fallen before. So a model that had not written them checked each against the code, by one rule.
If a fix exists within the design's decisions, it is made. A case leaves the list of bugs only if it takes more than f faults, or if the client itself brings it about, as a run on Apache Kafka's own broker shows.

Seventeen cases left, and NEW-KAFKA-93 did not. No fix was found, and the product's code is unchanged. Two of the earlier controls on Kafka had not run the case in question, and were replaced.

## What the client brings about

`tools/kafka-contract kafka` and `tools/kafka-contract gateway` play these. They ran on Apache Kafka 4.4.0, and on a gateway of commit 073fec630 with four members, on eight cores of a crowded machine.
The clients were kafkajs 2.2.4, librdkafka 2.3.0, kafka-python 2.3.0 and MirrorMaker 4.4.0. Each cell is one run. Kafka's column came out the same in a second run, but for the two rows of a cut and of sends that are not awaited, whose stories were changed. So did the gateway's, on the commit that added this page. "Lost" means acknowledged and not in the log.

| Case | Story | Kafka | The gateway |
|---|---|---|---|
| NEW-KAFKA-30 | No key, and an answer is dropped on an open connection | 1 doubled, 1 lost | 1 doubled |
| NEW-KAFKA-91 | The same with a key, and a partitioner that deals in turn | 1 doubled, 1 lost | 1 doubled |
| | A key, a closed connection and a growth | 1 doubled | The send fails aloud |
| NEW-KAFKA-92 | One late first try | 1 doubled | Logged once |
| | Two late tries, with a question for the partitions between them | 2 doubled | 1 doubled |
| NEW-KAFKA-31 | Two equal events, stamped 0 and 7, and a lost answer | Stamped 0 and 0 | Stamped 0 and 0 |
| GW-206 | A send times out, and arrives after another producer's | first, newer, older | first, newer, older |
| | The same, after its own producer's next | first, newer, older | first, newer, older |
| GW-203 | No fault. A key's partition 20 s after a growth, from a running and a new producer | 0 and 2 | 0 and 2 |
| | A new producer at a broker that is cut off, and one after the cut | 0 and 7 | 0 and 7 |
| CONN-1401 | 10 records are published while a group with `latest` and no commit stands | It gets 0 | It gets 0 |
| CONN-1606 | MirrorMaker is killed after 300 of 400 records | 300 doubled, none lost | 300 doubled, none lost |
| KC-3 | 10 records, a member, and a consumer that assigns itself | Each gets 10 | Each gets 10 |

**NEW-KAFKA-30, -91 and -31.** [The proof](what-kafkajs-does-not-say.md) is that two runs send the same bytes. kafkajs's `sendMessages.js` bears it out: each try calls the partitioner again, and a failed try gives its numbers back before it lets the next send go.
The gateway could only refuse, which fails correct apps on a healthy exchange.

**NEW-KAFKA-92.** The old control was the story with one late try, which the gateway has since learnt to stop. So it showed nothing about what is left, and that had only been shown with a scripted client.
The new story stalls a real connection while three sends are under way. The gateway refuses the first late try, and takes the one behind the question, as `LateRequests` must for a live client.

**GW-206.** The listed case needs a takeover, and Kafka does fence a replaced leader. That looked like a gap in the proof. But the producer cannot see where its request is held up. It is told that the send has timed out, and finds it behind a newer record, and a slow line does just that on Kafka, even behind the same producer's next record.
A fence in every partition would close one of the two places in which a batch can wait, and change nothing that an app could rely on.

**GW-203** was the closest call. The earlier control showed a running producer's cached count, but the bug is about a new producer, and an answer that the gateway itself gives. So the new control freezes a second Kafka broker through the growth, wakes it while its controller is frozen, and asks it. The gateway and its nodes are treated alike.
Two earlier tries put a relay before the controller, and Kafka gave the true count in both. Asked directly, the broker knew of the growth, so the cut had not taken: it had probably learnt the controller's own address.
The old count is a stale answer of the kind that P5 allows, and needs more than f members out of the gateway's reach. No record is logged by that gateway meanwhile. What then misplaces the key is the client, which keeps the partition after it has been told the true count.
To withhold the count stops readers, against P5, and [holding the records back](bugs/bug-gw-203.md) moves none of them.

**CONN-1401.** The group has stored nothing at Kafka, so there is nothing to move. The gateway had a rule that took a group for moved once any tool had described it. That was a guess, which sent a new group through the whole history. The guide now has the operator reset such a group's offsets, which is a fact. After that command of Kafka's own tool, a group with `latest` got all 10 earlier records.

**CONN-1606.** Kafka can prevent it with transactions, if MirrorMaker is set up for those. The gateway refuses them aloud, so no app believes that it has them. On MirrorMaker's default, both brokers log the copies again.

**KC-3, a consumer that assigns itself.** Its fetches name no group, and Kafka lets it read beside the members. The rest of KC-3 is [another matter](bugs/bug-kc-3.md).

## What stays a bug

**NEW-KAFKA-93** is the gateway's own doing.

| With no fault, a kafkajs producer | Kafka | The gateway |
|---|---|---|
| reconnects, and repeats a key that its own partitioner deals out | Logged | Fails with `NOT_ENOUGH_REPLICAS` |
| reconnects, repeats A in a named partition, and sends B without awaiting A | A, B | B, A |
| stays connected, and sends A and B without awaiting A | B, A | B, A |

The first row fails aloud, and loses and doubles nothing. The second is a change of order that the gateway's refusal causes. But the third shows that kafkajs keeps no order among such sends with any broker, so no app can have relied on it.
The bug is therefore listed with those that stop or delay something. To end the refusal would double the retries that it catches.

The third row was a surprise. The story first dropped A's request, to show that any retry lets B pass, and Kafka logged A, B. A trace showed that kafkajs had sent B first, so that it was B which had been dropped.

## What takes more than f faults

A certificate has the votes of 2f + 1 members, and each casts that vote only once the batch and the proof of its commit are on its disk. So an acknowledged batch is lost only with all 2f + 1 of those disks, or through their members' lies.

| Case | The proof | The check | Test |
|---|---|---|---|
| [KB-4](bugs/bug-kb-4.md) | Every copy of one batch is gone, and a log has no gaps. | It holds for what follows that batch. For the batches before it in its block, a partial fix exists: end a block at each change of view. It would make every change of leader dearer on disk, in each partition, and still not save a block whose header has rotted. Those batches can be rescued. | `LockAboveDamageTest`, `BeforeTheRotTest`, `RecoveryFromARottenDiskTest` |
| [KB-5](bugs/bug-kb-5.md) | Two histories leave the same reports. | It holds. The claim that it takes five lost disks is too strong: the liars can keep the certificate to themselves, so fewer will do. But no recovery is needed within f faults, and in a needless one the signers would have to leave out each of the f + 1 honest holders of the lock. | `RivalLockInAReportTest` |
| [NEW-CLIENT-42](bugs/bug-new-client-42.md) | A kept lock may have been acknowledged. | It holds. The denial rests on the rival's certificate, and stands if one report has that rival. | `LostTopicTest` |
| [OPS-405](bugs/bug-ops-405.md) | Level 2 never stored the topic's creation in cold history. | It holds. See below. | `BackupWithColdHistoryTest`, `LevelTwoSamplesTest` |
| [KC-11](bugs/bug-kc-11.md) | Thieves with a quorum of the client's keys can replay its first start. | It holds. To refuse an app that can write nowhere would not reach a container whose folder is writable and does not last. | `ClientOneChangeBehindTest` |
| [KC-8](bugs/bug-kc-8.md), a lying quorum | A new client knows only what a quorum says. | It holds. Two certified governance logs need f + 1 members that signed both. | `EncryptedTopicTest` |
| A bare offset after a loss | The number does not say which log it is of. | To refuse offsets beyond what was kept would refuse every reader of the new log. To make the log's own offsets jump would break P2. | `ReadingAfterALossTest` |
| Snapshots of whole machines | The nodes see a power cut, which they must outlast unaided (P8). | With four real nodes, one restored machine lost nothing. Three gave offset 1 to another message, and the old receipt still verified. | `RestoredMachinesTest` |

**OPS-405 and the promise that stored data opens whole.** The level-2 guide said that a recovery does not search cold history beyond the data folder, and that "the store does not replace backups of that folder". So that release would itself have lost the topic, and could rescue nothing.
The check used the sample that it really wrote. With its data folders, all 3,000 messages are read from the stores. With every data folder wiped, `sign` shows the `LOSS`, and `rescue` writes out all 3,000, certified and in order.
So all that was stored opens. What is missing is the topic's name and rights, which were only on the lost disks.

## What was not run

KB-5, NEW-CLIENT-42, KC-11, KC-8 and the bare offset ran only in memory, and the takeover of GW-206 only in the simulator. Connect's sources were not killed, and nor was a worker cut off.
The Kafka runs had one broker, or two for GW-203, and no replication.
