# Testing the clients and connectors at 0f2f60535

A tester who had not written the code read the library, the commands `publish` and `subscribe`, and the gateway, and ran them for about 45 minutes.
Every run had four members and unchanged programs as separate processes. Six bugs showed. None of them lost or doubled an acknowledged message in the log.

Each find has a script whose name begins with its ID, and which runs from the root of a built checkout. It exits 1 if the bug shows, and `CONTROL=1` leaves the trigger out.
The scripts of GW-2402, GW-2403 and LIB-2401 need `confluent_kafka`, in the Python that `KAFKA_PYTHON` names. The suggested fixes are untried.

## LIB-2402: `tally subscribe --from-beginning` exits 0 although it has missed messages

- **What happens.** Nothing of a topic had expired when the command began. Its output was read slowly, and messages expired meanwhile. It missed 11 and 12 of the 48 that were kept at its start, wrote the gaps on stderr, and exited 0. That breaks O16.
- **What it takes.** It takes no fault, only a slow pipe and a backlog in many partitions that is larger than the reader's buffers.
- **How often.** It showed in 2 of 2 runs. With a quick reader and no expiry, all 48 were printed.
- **The cause.** `StartingGaps.includes` excuses any gap before a partition's first message, up to the end that the partition had at the start, however late that gap comes. That rule is the fix of LIB-508.
- **A fix.** Excuse only what had expired when each partition's start was fixed, as `Start.earliest()` does.

## GW-2402: A gateway ignores a user's new profile of the same keys, and publishes plain text under a secret name

- **What happens.** The operator makes a new profile with `credential accept --secret-topic payments`, and runs `add-user` with it. A plain topic has that name. `tally publish` refuses it with that profile, but the gateway acknowledges a new producer's record and logs it in the clear. That breaks X8 and K41.
- **What it takes.** It takes no fault. The app has logged in at that gateway before, under the same keys.
- **How often.** It showed in 2 of 2 runs. Without the earlier login, the producer got `TOPIC_AUTHORIZATION_FAILED`, and nothing was logged.
- **The cause.** `ServedApps.sharedBy` keeps one client for each `AppId`, made from the first profile that it saw. By reading, a new pass, mirror or trusted authority is ignored in the same way. It is not OUT-308, whose remedy of running `add-user` again does not help here.
- **A fix.** Replace the app's client when its users' profile changes, and refuse a user whose profile differs from the one that is being served.

## GW-2401: A standby takes over with an app's replaced keys, so a later failover fails records

- **What happens.** A user is given new keys with `add-user`. An idempotent Java producer starts after that, and runs well. When the holder is killed, 47 and 37 of its records fail with `UNKNOWN_SERVER_ERROR`. In the first run one of those is in the log. That breaks K4, K41 and K54. The caveat of K16 covers only producers from before the change.
- **What it takes.** It takes a cluster with logins, a standby at which the app had logged in under its old keys, and a failover at any later time. The old keys were not revoked.
- **How often.** It showed in 2 of 2 runs. With the same profile given again, all 1,386 records were acknowledged.
- **The cause.** `ServedApps.apps` never drops an app that has no user left. So `onPeerLost` has the old keys contend for the claim too, and the standby's log shows three takeovers in two seconds. `ServingClaim.inheritFromOtherKeys` then drops the producers' runs.
- **A fix.** Close an app's client and claim as soon as no user has its keys.

## GW-2403: A gateway never gives up the app of a removed user

- **What happens.** Twenty seconds after `remove-user` has taken an app's last user away, the app's own gateway exits with "Another gateway already serves". Only a restart of the shared gateway would free the app. That goes against K41.
- **How often.** It showed in 2 of 2 runs, with no fault. If the user had never logged in, the second gateway started.
- **The cause and the fix** are those of GW-2401.

## LIB-2401: A Kafka consumer skips all that is kept after a native reader has started at the beginning

- **What happens.** A native reader that starts at the beginning of a trimmed partition saves the offset 0. A librdkafka consumer of that name on its default settings is given 0, gets `OFFSET_OUT_OF_RANGE`, and goes to the end. It got 1 of 61 messages, with no error for its app. That breaks C47 and K32. It was a lead of the last tester.
- **What it takes.** The native reader stops before it has saved a position beyond the gap. The script uses `--from-beginning --group NAME --max 0`, or with `VARIANT=library` a `resume` with `Start.beginning()`. With `--max 1` it did not show.
- **How often.** It showed in 3 of 3 runs. After a start with `--since 1d` the consumer got 61 of 61.
- **The cause.** `StartFinder.locate` saves a bare 0, and `DoubtedOffsets.isALowerBound` knows such a 0 only if it comes with a time. `tally lag` counts the expired messages too, and said 360 where 197 were kept.
- **A fix.** Treat an offset 0 that a native reader has saved as a lower bound, and give Kafka's consumers the partition's start.

## LIB-2403: `tally subscribe --group` prints messages twice after a clean stop

- **What happens.** After `SIGTERM` on a busy topic, the next run prints the last messages again. Three stops doubled 48 of 3,542 messages. That breaks O16, by which a group goes on after what it has printed.
- **How often.** It showed in the script's one run, and after 4 of 4 such stops in the first run under faults. With a quiet topic at each stop, none was doubled. With `--share` the script doubled none.
- **The cause.** `MessageFeed.Whole.onSignal` saves while the main thread still polls. That thread prints one more batch, and then waits in `save` until the process ends.
- **A fix.** Have the hook end the printing first, and save after that.

## What held

The script `clients-under-faults` runs the library, both commands, and Kafka's Java clients through two gateways with logins, on a plain, an encrypted and a short-lived topic.
Its apps are default, timed and numbered publishers, subscribers that seek and pause at random, shared groups, lone readers that take turns with Kafka's consumers, two writers of one register, and an admin client.
A checker that shares no code with the project judges their record against the final log. For the short-lived topic it checks only that answers and deliveries agree.

- The first run had 11 faults in three minutes: killed nodes, two kills of all nodes, a cut of the whole network, killed and frozen gateways, and a replaced user. It had 20,114 acknowledgements, 143,265 deliveries and 688 writes of the register, and the checker had no objection.
- The second lasted two and a half minutes, with four growths of the plain topic and one of the encrypted one, three changes of the encrypted topic's key, killed gateways, frozen nodes, a killed node, a cut and a replaced user. It had 17,801 acknowledgements, 123,240 deliveries and 652 writes of the register, and again no objection.

So no acknowledged message was lost, doubled or reordered, and no message that had failed for certain was logged. No group missed a message, and none of the library's or Kafka's read one again after its confirmed save. Starts and look-ups by time, ends and committed offsets were right, and no two writes succeeded from one version.
In single tries, idle subscribers of a shared group took up added partitions, and a fenced register or named publisher stayed fenced after it had asked for its count.

## Leads

- **`tally subscribe --group` ended with "This is a bug" and "Self-suppression not permitted"** when a save failed during a cut of the network. It was seen once, in the second run, and there was no time to repeat it. By reading, `MessageFeed.Whole.close` joins the failed `lastSave` again, and so throws the very exception that is ending the command. The checker does not judge such exits.
- `--from-beginning --fail-on-gap` printed nothing and exited 1 on a topic that had been trimmed before the run. Without the second option the same gap is excused. It was seen once.
- By reading, the offset 0 of LIB-2401 also makes a group's second run with `--from-beginning` report messages as missed that had expired before its first.
- By reading, `tally publish --timeout 120` fails a line with `BUFFER_FULL` after 60 s of an outage, and goes on sending the lines behind it.
- By reading, the gateway's metric of a lag ignores what a native reader of that name has saved, so it disagrees with `tally lag`.
- By reading, `PollBuffer` lets an error pass the messages that a pause has set aside, against C52.
- GW-2401 with the old keys revoked has no result. The one try of `VARIANT=revoked` ended by a fault of the script, whose correction has not run.
- Lying members, several groups of nodes, recoveries, guests, mirrors, kafkajs and the clients in Go were not tried.
