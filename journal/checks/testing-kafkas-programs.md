# Bugs of the clients and connectors at e5fc271fd

A model that tested the library, the Kafka gateway and Kafka's programs, and had not written them, found nine bugs. Three are mainly faults of `docs/guides/from-kafka.md`. Six confirm leads of earlier pages.
Each was shown twice on unchanged programs of commit e5fc271fd, with four members on six shared cores, and its script passed once with `CONTROL=1`. The worst come first.
Kafka's broker, MirrorMaker, Streams, Connect and Java client were of version 4.4. Only CONN-303 has a seed, which is 303. The fixes are untried unless they say otherwise.

## CONN-307: a Kafka group silently skips an added partition's records if group 0 is down when it starts

- **What happens.** A Java consumer on its defaults, whose group has an offset in partition 0, is told that it has none in the added partition 1. It goes to the end there. It got none of the 100 acknowledged records, and did get the next.
- **What it takes.** The topic and the registers are in group 1. The topic grows while the consumer is stopped, and the holder has not noticed. Group 0 then freezes for 45 s. Meanwhile the consumer starts, and hears of the new partition from the standby.
- **Promise.** K37 and K32.
- **Cause, from reading.** `GatewayApp.refresh` (line 216 on) swallows its failure, so `GatewayApp.partition` says from an old copy that the partition does not exist. `DoubtedOffsets.java:59` takes that for the lack of an offset.
- **Fix.** Say that a partition does not exist only after a quorum has shown that. Otherwise fail the OffsetFetch with an error that the client retries (see SPEC-1). Mending GW-203 for Metadata alone would not do. By reading, commits and batches get the same false answer.
- **Runs.** 2 of 2. The control, without the freeze, got all 100.

## CONN-301: when a second team follows from-kafka.md, the first team's copy stops and both topics are doubled

- **What happens.** Two teams of one member each copy a topic from their own Kafka, with their own app, gateway and MirrorMaker. Once the second MirrorMaker starts, the first team's new records are never copied, and both topics get every copied record twice. Of 200 `orders` the exchange had 100, in 200 records. Of 200 `invoices` it had all, in 400 records. Neither MirrorMaker logs an error. The guide's test for a finished copy, an end that no longer changes, is met, so the first team would give up its old cluster.
- **What it takes.** No fault. Only the addresses and the topic's name in the guide's file were changed.
- **Promise.** K43 and K23, and the file's own "A record is logged once".
- **Cause.** Step 3 of `docs/guides/from-kafka.md` has every team call its cluster by the member's name. MirrorMaker then keeps its settings in `mm2-configs.customs.internal`, and its progress in `mm2-offsets.customs.internal`. The gateway opens those topics to all of the member's apps (`TopicAdmin.commandOf`), but gives each app its own groups. So each MirrorMaker leads a group of its own, and both run whichever settings were written last. On one Kafka they would share a group, and by reading only the stop would happen. Those names are also common ones, which a rival can take first, although the guide suggests otherwise. That was not run.
- **Fix.** Give each move its own name, as in `clusters = customs.billing` if MirrorMaker takes that, or set `exchange.config.storage.topic`, `offset.storage.topic` and `status.storage.topic` to `MEMBER.APP.…`. The names that the guide gives for Connect (`customs.connect-configs`) have the same flaw, by reading. To make it safe without the guide, the gateway could keep a new `mm2-configs.*` topic to the app that creates it, so that the second team is refused aloud. All of this is untried.
- **Runs.** 2 of 2, with the same counts. The control, with one MirrorMaker, copied 200 of 200 once.

## CONN-303: the copy of a compressed topic drops most of its records at once

- **What happens.** The old Kafka holds all 60,000 records within its `retention.bytes` of 8 MiB. The copy, which inherits that setting, soon holds only the last 12,160. A consumer that moves and starts at the earliest gets only those.
- **What it takes.** No fault. A topic with `retention.bytes` and a producer with gzip, copied as the guide says.
- **Promise.** K43 ("consumers that move skip nothing"), and K18 with the guide's word that the setting is honoured.
- **Cause.** Kafka counts packed bytes. The gateway logs records unpacked, and `TopicSettings.java:169` passes the same number on as a limit on those.
- **Fix.** Log the records of a compressed batch packed, and have the guide's MirrorMaker compress. Packing single records saves less than packing batches, so also add `retention.bytes` to MirrorMaker's `config.properties.exclude` in the guide's file, beside its defaults. Both are untried.
- **Runs.** 2 of 2, with the same count. The control, without the limit, kept 60,000.

## CONN-305: MirrorMaker puts the gateway's password in the clear on every rival's disk

- **What happens.** The password with which MirrorMaker logs in to the gateway was found by `grep` in the data folders of all three other members. Its topic is never trimmed. Whoever can reach the gateway can use it to act as the app, and to read its encrypted topics.
- **What it takes.** No fault. The file of from-kafka.md, with the login that its step 2 asks for away from loopback.
- **Promise.** K12. It is a sibling of KC-7, but needs no encrypted topic, so KC-7's suggested fix would miss it. encryption.md advises `--encrypted` for MirrorMaker because of copied records. A team whose records are no secret has no reason to read that, and no guide that was read mentions passwords.
- **Cause.** MirrorMaker writes its connectors' settings, with `sasl.jaas.config`, to `mm2-configs.customs.internal`. The gateway creates that as a plain topic (`TopicSettings.commandFor`). By reading, the old cluster's password goes the same way, and so does every password in a Connect connector's settings.
- **Fix.** Start the guide's gateways with `--encrypted`, which the control shows to be enough, or use Kafka's `FileConfigProvider` in its file. In the product, encrypt a new topic named `mm2-configs.*`, or refuse it in the clear. Connect's has no fixed name, so that would take encrypting a member's private compacted topics by default.
- **Runs.** 2 of 2, once with the copied topic encrypted beforehand and once with a plain one. With `--encrypted` the password was on no disk.

## CONN-302: the guide's MirrorMaker logs aborted transactions as real records

- **What happens.** With `read_committed`, the old Kafka gave 11 records. The exchange gave 21, among them all 10 that had been aborted. They are certified, and nothing tells them from the others.
- **What it takes.** No fault. The old topic's history has an aborted transaction. Step 1 has apps give up transactions, which does not change that history.
- **Promise.** from-kafka.md's "It runs as it is" for an app that consumes. K43 does not speak of it. By MirrorMaker's defaults, the same should happen between two Kafkas.
- **Cause.** The file in step 3 of `docs/guides/from-kafka.md` leaves MirrorMaker on `read_uncommitted`.
- **Fix.** Add `customs.consumer.isolation.level = read_committed`. The control does so, and got just the 11. The script takes the file from the checkout's guide.
- **Runs.** 2 of 2.

## CONN-308: a save goes on after `close`, and undoes its successor's confirmed save

- **What happens.** An app saves 10 without waiting, closes its `SavedPositions`, opens another of that name and saves 20. That is confirmed, and the position is then 10.
- **What it takes.** No fault, and one process.
- **Promise.** C20 and C42.
- **Cause, from reading.** `SavedPositions.close` only closes the register's publisher, which `Register.publisher` opens again on demand. A save that is still taking over goes on, and `PositionStore.takeOver` tries up to 16 times until it wins. Nothing has resumed here, so LIB-209's suggested fix would miss it.
- **Fix.** Let `close` end the takeovers that began before it, and fail their saves with `CLOSED` if nothing was sent.
- **Runs.** 2 of 2, in 11 and 9 of 60 rounds. The control waits for the first save, and had none.

## CONN-304: `tally subscribe --idle` exits 0 in the middle of a backlog

- **What happens.** `tally subscribe orders --from-beginning --idle 5` printed 4,095 of 40,000 messages, said nothing on stderr, and exited 0. A script that dumps a topic takes a tenth of it for the whole.
- **What it takes.** The reader's line to the members stalls for longer than `--idle`.
- **Promise.** C12 ("never stops short") and O16. `Subscriber.isHeldUp` is to tell "whether silence may mean something other than that no message has come" (C52). The option's help says only "once no message has come", so this is an exit 0 with no answer behind it.
- **Cause.** `SubscriberEngine.java:541` is false while no member answers, even where a proven head lies beyond the cursor. `SubscribeCommand.java:207` then takes the silence for idleness. By reading, `--share` is spared since its leases lapse, unless `--idle` is shorter than they are.
- **Fix.** Before an idle exit, have a quorum show each partition's end, and go on or exit 1 unless all are reached. Make `isHeldUp` true while a cursor is behind a proven head or no member answers.
- **Runs.** 2 of 2, with 4,095 and 4,436 printed. The control printed 40,000.

## CONN-309: a header's name that is not UTF-8 is altered and acknowledged

- **What happens.** kcat sends the headers `gebühr` and `gebähr` in Latin-1. The record is acknowledged, and both come back under one name, with a replacement character.
- **What it takes.** A client that sends such names, although Kafka's format asks for UTF-8. Kafka's own broker was not compared.
- **Promise.** K30.
- **Cause.** `IncomingBatch.java:202` decodes names leniently.
- **Fix.** Refuse the batch with `INVALID_RECORD`.
- **Runs.** 2 of 2. Names in UTF-8 came back intact.

## CONN-306: `client.topic` goes on naming a reader that has been removed

- **What happens.** 20 s after `tally topic readers`, the same client's `listTopics` gives the new readers, and its next `topic` call gives the old ones. The count of partitions is up to date.
- **What it takes.** The client has looked the topic up before.
- **Promise.** No numbered promise was found for it. It is a wrong answer, and the method's documentation does not say that it may be old.
- **Cause.** `TopicDirectory.java:334-336` answers `describe` from the first copy, of which only the placements are renewed.
- **Fix.** Have `topic` take the terms from the governance log as the client last read it, and bound that copy's age. Registers call the same method, and must not come to need group 0.
- **Runs.** 2 of 2, with and without a growth. The control, with no earlier look-up, was right.

## What held

- One run of `programs-under-faults`, with the seed 301001, had two groups of four nodes and three gateways. MirrorMaker copied a topic from Kafka, two Streams processes repartitioned and counted it, and Connect wrote it to a file. In 130 s there were four kills and one freeze of the holder, two growths, one replacement of a Streams process by one without state, one killed node, one paused node and two outages of a whole group. All 23,406 records were copied once and in order, Streams' counts were right, and the file lacked none.
- In one run of `stuck-java-batch`, 24 idempotent Java producers went through a holder that froze for good, with the gateways 40 ms from the members. None of 9,921 records was lost, doubled or failed. No producer raised its epoch, so the run may not have reached the lead about a batch that comes back after over six runs. That lead stays open.

## Runs that gave no verdict

- The first two runs for CONN-306 failed because the script left out `--authority`.
- The first run of `encrypted-topic-left-without-a-key` failed while the script printed its result.

## Leads, and what was not tried

- A gateway with `--encrypted --auto-create-topics`, 300 ms from the members, was killed just after a topic appeared. After its restart, a record for that topic timed out in 45 s. That is one judged run of `encrypted-topic-left-without-a-key`, and its control was not run. The likely cause is that `TopicsOnFirstUse` never completes the grant.
- No recovery and no wrong clock was run. `programs-under-faults` has the fault `recover` and the setting `CLOCK` for them, and both are untested.
- Step 4 of from-kafka.md, which moves the consumers, was not run. Nor were Connect's sources, seven members or liars.
- A rival could take MirrorMaker's `mm2-*.MEMBER.internal` names first. Two teams that use the guide's names for Connect should meet CONN-301.
- Of the earlier leads, these were not run: what aiokafka and kafkajs do with `CORRUPT_MESSAGE`, `tally lag` with a topic of receipts or a foreign register named `group/x`, and a dead consumer's session that starts anew at each takeover.
