# The changelog of two earlier releases, in full

The changelog now keeps only what a user must do. This is what it said of 073fec630 and e5fc271fd, with every fix that a user could notice.

## Commit 073fec630

The release before it is commit e5fc271fd, whose formats are level 2.

### Nodes, disks and cold history

- An object that a store cannot read is written anew, and no answer of a store halts or holds up the node. A refill leaves the disk's reserve alone.
- A cold folder's subfolders are closed to other users. A backup job that reads them must run as the node's user.
- `tally doctor` and `tally node --check` fail for a data folder that a start would refuse, and `doctor` also for a node without a quorum.
- A data folder whose mark (`*.count`) is missing now counts as restored, and a node that cannot write its mark does not start. If your container keeps only the data folder, set `markFolder` to a lasting folder and restart the node once before you upgrade.
- `recover report` and `recover supply` use all that cold history holds beyond the data folder. They refuse a restored or empty folder while the store is down.
- A node that knows that it lacks history is not ready. After a start it first lists all of its cold history.
- A node stops if its data folder is restored or removed while it runs.
- A store that is away no longer counts as damage, in the audits or in `disk_damaged_reads_total`. A refill of cold history does not raise `scrub_repaired_total`.
- A recovery joins stores with gaps also after changes of keys, and where the gaps are in the governance log.
- From level 3, a new member is not charged for its predecessor's messages.
- From level 3, a new limit by size also frees what was logged just before it. For that, a partition whose retention is 16 minutes or more logs a checkpoint after each MiB.
- With clocks seconds apart, refused checkpoints no longer hold up other topics.
- From level 3, messages age by the nodes' monotonic clocks, so no series of leaps trims them early. A node's restart can keep them longer by a minute, or in an idle partition by a 64th of the retention. The vote for level 3 adds up to a 32nd, once. In a topic that was kept for ever, ages count from the upgrade.
- From level 3, a shortened retention also trims idle partitions at once, if a quorum has run for the new retention.
- A node keeps the latest roster as `*.roster` beside its mark and its keys. To go back to an earlier epoch in a recovery, delete those files too.
- A node under its disk reserve frees what its peers have trimmed, however far behind it is.
- A saved position can be read while a member's store is down, once the nodes and the library are upgraded.
- A recovery also keeps cold history that was trimmed before its first upload, or has been idle since changes of keys. A node starts on a nearly full disk, whatever its journal holds.
- A node with `formerSeal` seals anew the objects that never expire, so none counts as damaged once that setting is gone.
- After rotating a node's keys, set `keys` in `node.json` to the new file. Otherwise the node cannot restart during the next rotation, and now says so.
- A full store goes on expiring, for which each node keeps an object `reserve` of up to 32 MiB there. Objects of a topic that a recovery has lost are deleted 30 days after that recovery, once their messages have been rescued.
- A node founds a group only with the [permit](../docs/guides/deploy.md#the-first-start) that `tally keys node` now writes beside its keys. If you found with keys that were copied, or made by an earlier release, make the permit by hand. A data folder of level 1 that has been copied is refused until you say whether it is the latest.
- A running node goes over to the addresses that the roster gives it, and `tally roster status` awaits it there.
- The label `peer` of a node's metrics bears a new member's name as soon as the node learns of it. A seat's counters go on from its predecessor's.
- The `shares_` gauges are NaN, and no longer 0, until a node knows them. Install the new `alerts.yml`, which also fires for a share of 0.

### Governance and recovery

- **There is a new format level, 3, and some fixes hold only once the members have voted it in.** [formats.md](../docs/reference/formats.md#levels) lists them.
  Upgrade the nodes one at a time, then the gateways, libraries and verifiers, and then run `tally propose level 3`. [deploy.md](../docs/guides/deploy.md#to-a-later-level) has the steps.
  A new exchange begins at level 3, so the previous release's clients cannot use it. So does one that has not yet logged anything.
- `tally recover supply` signs its file, and `sign` counts a copy of the governance log only if it is whole and made for this recovery. All members of a recovery need this release's `tally`. Folders of earlier recoveries can still be enacted and signed again.
- `tally recover sign` shows lost decisions that a receipt of any group proves, and names each receipt that it cannot judge until members `supply`.
- At level 3, nodes do not serve the previous release's library. Its messages were logged without an acknowledgement, and topics seemed empty to it.
- `tally recover sign` refuses a plan while nothing proves what an earlier recovery kept, since lost messages could pass as kept. A supply now carries that proof. If an authority key has changed since, you may have to add `--earlier` with your own copy of that recovery's folder. If nobody has one, `--without-earlier` works out from the supplied batches what that recovery kept. Nor does a plan drop the oldest recoveries any more once they list over 100,000 partitions together. It leaves out only what has been deleted or trimmed, and cannot be signed if the rest does not fit.
- `tally recover supply` leaves out a topic that an earlier recovery lost, so that `tally recover rescue` can save its messages. `sign` shows a `LOSS` for it, and for all else that a supplying folder proves and the plan does not keep.
- `tally recover sign` shows [history that no reporter can read](../docs/reference/recovery.md#history-that-nobody-can-read), and refuses a plan that would leave a partition halted for that. `report` takes longer, since it goes through the node's index and lists its object store.
- From level 3, a new authority key signs its member's name into credentials, so a receipt bears one name even after a recovery has lost a change of the roster. A verifier of your own must learn [that form](../docs/reference/formats.md#levels).
- From level 3, members can reject a change of the roster that is approved and not yet enacted.
- `/ready` fails, and `tally status` shows `PARTLY` under `VOTES`, while dead links between members leave none to spare.
- A damaged data folder reports what it still proves, and `supply` goes on behind damage that other members' files bridge.
- `recover report`, `supply` and `rescue` fail while cold history that they need cannot be read, even if only one object fails.
- A recovery keeps what lies behind rot in a node's journal. It reads the files `set-aside-*`, so delete those only once the node votes again.
- After a plan with a `LOSS`, run [`tally recover rescue`](../docs/reference/recovery.md#rescuing-lost-messages). It writes the lost messages that are still intact to a file.
- A recovery can be signed again after one of its members has been replaced.
- A command or call of `Governance` that revokes a credential or removes a reader now takes 10 s more, and one that removes a publisher or retires IDs 3 s. No lying leader can use the old right after it has succeeded.
- A charter cannot bring a retired key back, and no group is added while a member is being replaced. From level 3 on the nodes enforce both.
- From level 3 on, limits and lists of creators no longer keep a member from its registers, a pending change of keys leaves a member its own names, and app-wide IDs count towards a credential's half of the publisher IDs.
- An app with a cap can no longer fill its member's allowance for registers.
- Liars that bring each leader down quickly can no longer hold checkpoints back, and with them new topics and trims.
- A node that knows that it holds batches which a recovery gave up serves no message of those partitions.
- One app's status queries no longer hold up other apps' questions.
- A rebuilt node rejoins once peers that had stated a made-up recovery or a false height no longer do.
- Nodes and clients follow no dropped plan that retired authority keys have completed. For that, a recovery with fewer than five signatures by keys in use must be shown by three members. One with fewer than three is now followed too, if five show it.
- A report carries the signatures of its node's last recovery, so liars without retired authority keys can neither dispute nor misstate what that kept.
- A recovery keeps the rest of a damaged block, and locked batches above it, if another member holds the damaged batch.
- If none does, a recovery keeps the intact batches before it, once a quorum has [run `supply`](../docs/reference/recovery.md#a-damaged-data-folder) with the damaged node's file.
- Rot in a stored block's certificate or table of lengths mostly costs a recovery no message, even in the only copy.
- A starting node fetches no history until a quorum agrees on the last recovery, so neither liars nor stale members alone can feed it a lost branch.
- A client's question to all members no longer waits minutes for a silent one once the others are back.
- A new leader that lacks batches no longer waits for a silent peer before it asks another.
- A lying leader can no longer put off a wiped node's return by certifying a batch now and then.
- A running subscriber no longer stops with a false `DIVERGED` when a second recovery passes over the first and keeps its last batch.
- Forged recovery records no longer slow `recover list`, audits, or the nodes and clients that replay the governance log, also where the log holds some already.

### Saved positions and groups

- A lone reader and [another kind of reader](../docs/guides/client.md#changing-the-kind-of-reader) of its name no longer both get the messages. `resume` fails with `FENCED` beside a shared group or Kafka's members, so stop those first, and let them leave or time out. A lone reader now uses `MEMBER.brief-registers` too.
- `SavedPositions.resume` now takes the positions over with a write, so the process that started last prevails. A reader that has been replaced, or whose position somebody else has moved, gets `FENCED` until it resumes again. So give lone readers of different topics a name each, or one `SavedPositions` together. A `GroupSubscriber` then leaves its group, so stop a shared group before you reset its offsets.
- A `GroupSubscriber` saves only the positions of what it has handed out while it has held the partition.
- A native reader no longer waits for a committed offset that lies beyond the end of the log. It warns with the new reason `NOT_IN_THE_LOG`, and fails if it was to start at the end.
- `close` now fails the saves and register writes that are not yet sent, with `CLOSED`. Wait for your last one before you close.
- `tally lag` counts added partitions and the topics that a Kafka group reads without a commit, shows a position that is not in the log as `diverged`, and exits 1 for that and for a `?`. `GroupLag` has the new component `isDiverged`. The gateway has no `lag_records` for a group whose lag is unknown.
- An outage no longer drops Kafka's consumers from their group, which gave a partition two owners. A group's generation no longer falls at a takeover, which made Connect show failed tasks as running.
- A Kafka commit in one topic no longer makes a shared group of that name see an old position in another, and a commit that is refused no longer moves the positions of a native reader of that name.
- A Kafka group goes on at the first lost offset after a recovery with a loss. One that began after a growth no longer reads the added partitions from their start.
- A group that MirrorMaker moves no longer skips its backlog under `auto.offset.reset=latest`. Upgrade the gateways before you stop MirrorMaker. If its client IDs are not those of Kafka 4, restart it after that upgrade. To move Connect's sinks too, add [the guide's](../docs/guides/from-kafka.md#3-copy-the-topics-and-the-groups-offsets) `groups.exclude`.
- The gateway gives leader epochs, by which running consumers of Java's client and librdkafka go back to where a recovery's loss begins. To get an error there, as with `CORRUPT_MESSAGE` before, turn `auto.offset.reset` off. A group of another client gets `ILLEGAL_GENERATION` for one commit after any recovery, and goes on from its last.
- A late commit of a consumer that has not joined its group no longer undoes a later one. If several such processes commit in one partition without asking for its offset, give each its own `client.id`, or a commit may need a second try.
- A running Kafka group that has begun at the end of a partition goes on there after a rebalance or a gateway's restart, until it commits. So consumers that never commit now read again what they have had, where they used to skip. To start at the new end, seek there.
- A Kafka consumer that checks no leader epoch and assigns itself partitions now gets its committed offsets only while a quorum of their nodes answers. A group of such consumers rebalances after a recovery, even if it never commits.
- After a recovery of the nodes that hold its member's registers, a reader without a position no longer starts at the end, since it may have lost one. A Kafka group gets the start, and a native reader fails with `POSITION_EXPIRED`. That ends 30 days after `tally recover record`, so record any earlier recovery that `tally status` asks for.
- A group's list of offsets has the starts that its consumers would be given, as in added partitions. Native readers and `tally lag` heed a move by MirrorMaker.
- After a recovery, a member's commit without a leader epoch is refused once if it lies beyond what was kept, also from Java's client.
- A shared group and Kafka's consumers of one name no longer read a topic side by side. The consumers wait, or the subscriber that joins fails with `FENCED`.
- From level 3, a large shared group that is far from the members takes longer leases, and no longer evicts healthy subscribers.
- A Kafka consumer's own figure for its lag follows the log while it catches up.
- One app can no longer fill its member's allowance for registers, with or without a cap. As the room runs short, nodes [slow the busiest registers down](../docs/guides/governance.md#limits-and-quotas). So the alert `TallystickRegistersFillingUp` now fires at 50%.
- If a recovery has lost records that a Kafka group had committed, a consumer's commit without a leader epoch does not move that group past new records that nobody has fetched. To pass those on purpose, use `kafka-consumer-groups --reset-offsets`.
- From level 3 on, the retention of `MEMBER.registers` cannot be shortened below two days, nor that of `MEMBER.brief-registers` below 30 minutes, since running apps lost their positions. To keep less, create the topic with that retention before any app does.
- From level 3 on, an app cannot create its member's registers on terms of its own. Give `MEMBER.brief-registers` a retention of 30 minutes if you create it by hand, or propose other terms with the authority key.
- `tally credential revoke --key --replaced` also lets groups go on after `--void-credentials`, if it is run afterwards.
- Deleted groups and topics give their room in the tables of offsets back.
- The gateway takes back what it has read ahead for paused consumers when their app is short of memory. librdkafka's look-ups by time no longer fail after 5 s.
- A native reader without a listener for warnings now stops at a position that a revoked key saved last, and `tally subscribe` exits 1. To go on as before, pass a listener to `savedPositions` or `joinGroup`. At level 3, revoke a key that has not leaked with `--replaced`, also one that is revoked already. Then no reader or Kafka group stops.
- `tally subscribe --group` without `--share` saves once a second at most, and when it ends.
- Of an app's positions from level 1, those of a replaced or revoked key now give way to those of the present key.

### The gateway

- A consumer of receipts that is a moment ahead of most members is no longer told that its offset is out of range.
- After a recovery with a loss, a consumer that checks leader epochs goes back by itself also if it has stayed connected.
- A connection has at most about 16 questions about topics or groups worked on at once, and their memory counts against its user.
- A gateway that cannot reach group 0 learns of a growth from the topic's other groups.
- **kafkajs's idempotent producers need `MEMBER.brief-registers` in topics of one partition too,** and a second round trip there. So a growth no longer doubles their retries. A member that lets no app create topics must create that one.
- A Java producer without idempotence keeps its order through a stall that is shorter than its `request.timeout.ms`, but for [GW-701](bugs/bug-gw-701.md).
- If a topic has trimmed a batch by the time that its producer sends it again to a new gateway, the batch fails with `UNKNOWN_SERVER_ERROR`. It used to be acknowledged without proof.
- In a cluster of gateways, each batch of a producer without idempotence takes one more round trip to the members.
- An app's producers without idempotence now hold one named publisher ID in each partition that they use, until its credential is revoked.
- A new topic is encrypted if its app may read an encrypted topic. Set `tallystick.encrypted=false` to keep it plain. Such an app must give that setting for a topic that other members may read.
- **Connect and MirrorMaker can no longer store their settings in a plain topic.** When you upgrade their gateways, run `tally keys announce` and give `config.storage.topic` a new name that ends in `connect-configs`, which the gateway encrypts. Give `status.storage.topic` one that ends in `connect-status`. Connect's connectors must then be added again. Or, if the settings hold no secret, list the old topic with `--plain-topics`. **Change every password that MirrorMaker or Connect has stored in a plain topic,** since all members have it. A new topic for those settings is for its app alone.
- If you copy topics with MirrorMaker, take the new settings from [the guide](../docs/guides/from-kafka.md). The earlier ones copied aborted transactions and `retention.bytes`, and logged records twice if no gateway ran for a while. Give the two new timeouts to Connect's workers too.
- **Streams, Connect and Spring Kafka may no longer copy an encrypted topic's records into plain topics of their own.** [Give them new topics](../docs/guides/encryption.md#kafka-clients), or list the old ones with `--plain-topics`. The refusal outlasts a takeover.
- An idempotent producer's retry fails with `UNKNOWN_SERVER_ERROR` if the gateway has forgotten that producer and finds the first try in the log. It used to be logged twice.
- A gateway that has reached no member since it started fails each client's handshake or login.
- **MirrorMaker must name its consumer's `isolation.level`, and may not copy `retention.bytes`.** Add [the guide's two lines](../docs/guides/from-kafka.md#3-copy-the-topics-and-the-groups-offsets) to its settings.
- Each send with keys of an idempotent kafkajs producer takes a second round trip. One whose answer is lost across a growth now fails, where it was logged twice.
- After a recovery that has lost its records, an idempotent producer's next batches fail and it goes on, where it used to hang. Batches with `acks=0` that waited through the outage are logged.
- A kafkajs consumer no longer stops when a running gateway sends it to another. An aiokafka producer learns of every standby by its first send, and Python's clients start beside a standby that has reached no member.
- A gateway hands out the first key of its member's encrypted topic whose creator died halfway, unless a motion or another app has named readers of other members. Such a topic took no record before.
- A gateway serves each record of an encrypted topic with one more header, `tallystick.decrypted`, and a plain topic's dead letter with `tallystick.plain`. Like `tallystick.undecodable`, which had none, they have the value `true`, so that kafkajs and kafka-python can copy them.
- A kafkajs producer with `acks=0` no longer loses minutes of records at a gateway that has come back as a standby.
- A gateway whose machine has a wrong date judges timestamps by the certified time.
- Idempotent producers of aiokafka and kafka-python that keep their default client IDs go on after a recovery, also with records that have no key.
- In a plain status topic, a failed connector's trace is replaced by a notice, since it can quote passwords. To keep traces, use an encrypted status topic, or list the plain one with `--plain-topics`.
- A gateway takes one more publisher ID once a shared group joins under the name of one of its groups.
- In a topic of one partition, a kafkajs send without keys that has an earlier send's numbers gets `NOT_ENOUGH_REPLICAS`, and no longer `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- A header whose name is not UTF-8 is refused. All users of one app at a gateway need the same profile.
- A gateway with over 8 busy idempotent producers in a partition uses more publisher IDs there, and may draw on its member's stock.
- An app can have 8,192 consumers in its groups. `tally propose retire-publishers` refuses a range that covers the IDs of registers.
- The list of all topics no longer has `MEMBER.registers` and `MEMBER.brief-registers`. Ask for them by name.
- In the file of users, a line that begins with `#` admits nobody, and nor does a name that `add-user` would refuse. Add such a user again under a valid name. A gateway that cannot read the file disconnects all users.

### The library and the commands

- `isHeldUp` is true while a subscriber has yet to find its topic, as in an outage.
- `tally group add` waits until a quorum of the new nodes is current, and exits 1 if none is within `--timeout`. The group is added all the same. Start its nodes first, as the guide says.
- Proposals and revocations pass even if wrong clocks have dated the governance log far ahead. They used to expire at once.
- With `--only-member` or `withOnlyMember`, ends of logs and lists of topics count as possibly stale while that member is cut off. `topic describe` and `topic list` then exit 1.
- An app that is revoked around a recovery gets `REVOKED` for its first messages to a topic, which used to wait.
- One member's fast clock no longer lets the older process of a named publisher fence the newer.
- After any recovery of group 0, creating an encrypted topic takes a quorum of every group.
- A `GroupSubscriber` tries a stopped partition again every two seconds, and so repeats an error that lasts. It used to keep the partition and fall silent.
- `tally audit` no longer fails because a topic is being created.
- `tally status` shows `NO` under `VOTES` for a node with a wrong clock or a full disk.
- Proposals, `tally lag`, `tally status` and `--since AGE` go by the members' clocks, and no longer by that of the machine which asks. In Java, `governance().clock(group)` gives that date.
- A restarted publisher takes over even while its older process publishes without a pause.
- `tally status` and `/ready` notice a hung disk in an idle group too, by a sync in every second. `disk_flush_waiting_seconds` covers that sync. `tally status` names a node that is not ready for want of its object store.
- A named publisher that has taken over after clocks stepped back is not fenced by its dead predecessor later on.
- A client's first message to a plain topic waits until a quorum has confirmed the topic, and its first with a key until f + 1 members have shown the count of partitions. `topic` gives a quorum's terms if one answers.
- Large messages get over lines on which they take more than a minute, once the nodes and the library are upgraded.
- `tally status` no longer says that a node with a hung disk votes, and shows `?` for a conduct without witnesses.
- The lists, `proposal show` and `proposal verify` exit 1 if no quorum confirms what they print, and `--out` then saves nothing.
- Of two publishers with one named ID, the one that was made first is fenced, whatever their machines' clocks say. A standby must make its publisher when it takes over, and not before.
- `Subscriber.isHeldUp` is now also true while no member serves one of the partitions, as at the start or during an outage, and while the members have more than has arrived. It asks them, which takes a round trip. With nodes of this release, that covers every acknowledged message.
- A send or seek to a partition that the client has not heard of now outlasts an outage. It used to fail with `UNAVAILABLE` after the request timeout.
- `tally subscribe --idle` no longer takes an outage for idleness. It waits up to `--timeout` longer, and then exits 1. With `--from-beginning`, it now exits 1 if it has missed a message that came after the reader or its group began.
- `tally verify FOLDER` now checks hidden receipts, such as those of a topic whose name begins with a dot. Check such folders again.
- Save `verifier.html` again. The earlier one could show a long key in the place of a valid receipt's message.
- Commands now spell out invisible characters and bytes that are not UTF-8, and `tally verify` doubles the backslashes of a message. What `tally subscribe` writes to a pipe is unchanged.
- An app stores the changes of the roster that it learns beside its profile, as `PROFILE.roster`. If it cannot, it uses `~/.local/state/tallystick`. Let it write to one of those, or go on running `tally roster update`. If a recovery ever goes back to an earlier epoch, delete those files.
- After a recovery of group 0, messages to an encrypted topic wait for its owner's `tally topic readers`, where they failed with `NO_KEY`.
- Nothing is sealed any more under a key that a former member has. If a reader has left your exchange, run `tally topic readers` without it before you upgrade the publishers. If the owner has left, move to a new topic.
- `TallyClient.topic` asks a member at every call, and gives the present terms. `createTopic` needs a quorum of group 0 to say that a topic exists. `growTopic` fails with `NOT_IN_FORCE` if the new partitions' group has not heard of them.
- After a time without a connection, messages with a key wait until a member has said whether the topic has grown.
- `tally audit` also reads the governance log from the nodes of every other group, and so fails while one of them is down.
- The `--timeout` of `tally publish` runs for a line only once all earlier lines are acknowledged.

## Commit e5fc271fd

The release before it is commit fd4d0370, whose formats are level 1.

### Nodes and stored data

- A node needs a heap of 6.8 GB, up from 6.4. A machine of 12 GiB still gives it that. If you set the heap yourself, raise it.
- **The formats are now level 2, and the two releases cannot connect.** All members stop their nodes, install this release, and start them on the same data folders.
  The exchange then goes to level 2 by itself. Gateways need this release too, and Java apps its library. There is no way back. [deploy.md](../docs/guides/deploy.md#from-level-3-or-earlier) has the steps.
- **A node notices that its data folder has been restored**, by a [mark](../docs/guides/recovery.md) beside that folder, the file `*.count`. A group whose folders were all restored now halts until it is recovered.
  Leave the mark out of backups, and move it with a healthy folder. If you snapshot the whole volume, or the node cannot write beside its folder, set `markFolder` to a folder on another volume.
  Take new backups after the upgrade, because an older one is not noticed on a machine that lacks the mark.
- A node can keep [old history in an S3-compatible bucket or a folder](../docs/guides/cold-history.md), and is then rebuilt from it after a lost disk. Two new alerts watch that store.
- Nodes, gateways and commands start in about half the time once you have run `tally cache`. Run it after each update of Tallystick or Java.
- A member that freezes, stops or is shunned now loses its busy partitions at once and its idle ones soon after, and a pause of a tenth of a second can bring that about. So the count of leader changes rises faster.
- Leaders now propose in [waves](../docs/reference/tuning.md#waves), each of which takes three syncs, and `tuning.paceMicros` is the time between two of them. If you have set it, remove it or triple it.
- A busy node writes messages with a retention of up to five minutes once instead of twice. Those then take about a fifth more room.
- Receipts, exports, evidence, keys, rosters and profiles of level 1 stay valid. The previous verifiers reject files of level 2, so give auditors the new ones.
- Later upgrades need no outage. Members [upgrade one at a time](../docs/guides/deploy.md#to-a-later-level), and then vote the new level in with `tally propose level`.
  `tally status` has the new last columns `RELEASE` and `LEVEL`, and counts the clients that are too old for the next level. The metrics show all three.
- A leap of the members' clocks no longer trims history early. Messages are kept a 64th of their retention and up to 3 minutes longer, so allow that much more disk. After a restart of any node, a retention of under 8 minutes keeps them up to a further minute. Also, the time of an outage does not count towards a retention.
  Nor does the time for which a partition had been idle before the upgrade.

### Encrypted topics

- `tally topic create --encrypted` makes a topic that only its readers can open, and `tally gateway --encrypted` does so for every topic that its apps create. See [the guide](../docs/guides/encryption.md).
  Each member first runs `tally keys announce`, and issues new profiles to the apps that will use such topics.
- A new profile holds its member's secret for those topics, unless it is issued with `--no-member-secret`. With `--secret-topic`, its app refuses to use that name as a plain topic. Keep retired authority keys: they open the history.
- `tally topic readers` changes such a topic's readers, and its owner must run it after each recovery of group 0. `tally open` makes a receipt that shows one message, and `tally subscribe --skip-unreadable` goes past those that cannot be opened.
- `tally topic list` has a new last column, `ENCRYPTED`.

### Governance and recovery

- `tally topic grow` and `TallyClient.growTopic` [add partitions](../docs/guides/governance.md#adding-partitions) to a topic that is in use. Such a topic's partition IDs are not consecutive, so use `Topic.partitionId(index)`.
- `tally topic describe` shows each partition's group, leader, offsets, size and rate. `tally topic create` picks the least busy groups, or those of `--groups`.
- With more than 60 nodes, `tally status` sums them up by member. A script that reads its table there must pass `--all`. The console has a page for all of a member's nodes, once `ownNodes` lists them.
- `tally propose app-bytes` lets a member cap what each of its apps holds on the disks. What was published before the upgrade may not count.
- `deploy/monitoring/alerts.yml` warns before any share is full, and of proposals that await your vote. Load it again.
- The roster may change more than 1,000 times. Each node can have 1,024 keys in its life.
- `tally publish --small`, `tally receipt --small` and `Receipt.small()` give receipts that do not grow with the roster's changes. Whoever checks one needs an up-to-date roster.
- `tally propose node` takes several files, and changes any number of a member's nodes in one epoch. Its apps keep their credentials.
- A command or a call of `Governance` that enacts a proposal or a change of the roster now succeeds only once a quorum of every group has stored it. Otherwise it names the groups and fails,
  in the library with `NOT_IN_FORCE`. The decision stands all the same, so a script should then wait until `tally status` succeeds.
- `tally roster status` succeeds only once every node of each group with new keys has finished the change, and a quorum of every other group has it. Start the new node before you wait for it.
- A group whose parent group is down now reads the governance log from the next group above. With more than five groups, let each node reach the peer ports of all its ancestors.
- Nodes and clients follow a recovery only with its authorities' signatures. Before, two lying members and one retired key could make one up.
  **If a group has been through a recovery,** see before the upgrade that `tally recover list` shows its last one, and run `tally recover record` if it does not. The upgraded nodes take the signatures from there.
  If you missed that, run `tally recover enact` again on any one stopped node, with that recovery's folder. A signer that has changed its authority key since must [sign again](../docs/reference/recovery.md#signing-again). `tally status` says when either is needed.
- A change of node keys is complete only once every node of the group has it, and no longer at a quorum. Keep a retired key secret until then. The next change may still follow at a quorum.

### Topics and access

- **A new topic is private to its creator's member**, for reading and for publishing. Existing topics keep their lists.
  Where other members use a topic, pass the lists when you create it: `--publishers LIST --readers LIST`, or `createTopic(name, partitions, access)`.
  The former default was `Access.OPEN`, which is `--publishers '*' --readers '*'`. For a name in your namespace it was `--readers '*'` alone.
- **`createTopic` fails with `TOPIC_DIFFERS` if the topic exists with another owner or other terms**, and `tally topic create` now compares the owner too.
  An app that creates its topic at every start must pass the lists that the topic has, which `tally topic list` shows. For another member's topic, call `topic(name)` instead.
- **A new topic with a limit by size needs a least age if other members may publish to it.** Pass `--least-age`, or `new Retention(millis, bytes, leastMillis)`.
  Give an existing one a least age with `tally propose retention TOPIC AGE --least-age AGE`.
- **A new name may not differ from one in a member's namespace only in case or separator.** In place of `Customs.releases` or `customs_releases`, create `customs.releases`. Only customs itself can create `customs-releases`. Existing topics keep their names.
- **Topics that Kafka clients create are private too.** Set `tallystick.publishers` and `tallystick.readers` on the topic, or start the gateway with `--publishers` and `--readers`.
- **A gateway serves another member's topic with a common name only if it is listed.** Find those that your apps use with `tally topic list`, and pass them as `--common-topics NAME,NAME`.
  A gateway's list of all topics leaves out those that the app may not read.
- **The gateway refuses topic settings that it does not know or cannot honour**, such as `retention.hours` or a larger `max.message.bytes`. Take them out of the app's `NewTopic`.
  `cleanup.policy=compact` is now accepted, and keeps every record for ever.

### The Java client and the commands

- A client starts on one connection, without a replay of the governance log. To warm a publisher up, call `prepareToPublish` in place of `topic`, which still replays.
- A `Gap` can be marked as `possiblyStale`, which a record pattern must name. Without a quorum, `receiptAt`, `offsetAt` and exports fail where a certificate has a retired key's signature.
- A position at the end of an idle partition now survives a recovery that loses only checkpoints. `span` reads one batch for that, and the new `spanOfOffsets` does not. `Position`, `Bookmark` and `ExtensionProof` keep their constructors, but a record pattern must name their new components. A position that the previous release saved there lacks the earlier hash, and still gives `DIVERGED` after such a loss.
- A publisher asks a quorum before it takes an acknowledgement that rests on a retired key, and waits if it reaches none.
- A publisher that runs for more than a few seconds now holds f idle connections to other members, as a subscriber does, so a failover needs no handshake.
  With seven members, allow three sockets for each client and group, both in the app's limit on open files and in the nodes' `maxClients`.
- Java subscribers can [share a topic as a group](../docs/guides/client.md#sharing-a-topic-as-a-group), with `joinGroup`, and so can `tally subscribe --group NAME --share`. `tally lag` shows how far behind all of a member's groups are.
- `tally verify` takes folders, and checks many files side by side.
- Reading a zstd record no longer needs native code, and the library has a further dependency, `io.airlift:aircompressor`. A publisher that packs records without the library must keep to a window of 8 MiB, as zstd's levels up to 19 do.
- `tally status` now also fails if a group lacks the latest decisions, or if the profile's member has used up its share of a group's disks.
- A default publisher takes one publisher ID of its budget however long it runs, and a full budget [grows by itself](../docs/guides/governance.md#publisher-ids). Such a publisher's `instance` is now from 2^62 to 2^63 − 1, so verify its receipts with this release's verifiers.
- The new artifact `tallystick-client-shaded` works beside any Netty or Jackson, as under Spring Boot 3. To use it, change only the artifact's name.
- **`tally publish` drops a byte order mark before a line, and the carriage return of CRLF.** To publish those bytes, pass `--any-lines`.
- The receipt of a message that its sender signed wrongly has a verdict of its own: `UNSIGNED`, or `"kind":"unsigned-receipt"` with `"valid":false`. The exit code stays 1.
  In Java, ask `FileVerdict.isValid()`, since such a verdict is no `FileVerdict.Invalid`.
- Receipts, exports, evidence and signed votes are on the disk, with their folders, before a command exits 0.
- Saved positions, Kafka offsets and the gateway's claim belong to the member's and the app's names, and no longer to the credential's keys. Give credentials that must not share them different names before you upgrade.
  Where several keys of one name have a position, the lowest is taken, so some messages may be read again. An app's first start after the upgrade reads through its member's old registers once.
- A Kafka consumer whose group may have lost its offset starts at the partition's start, and one whose offset a revoked key has moved is refused. [Let groups commit under new keys](../docs/reference/gateway.md#what-is-stored-in-the-exchange) before you revoke the old ones.
- `SavedPositions.resume` and `tally subscribe --group` fail if the reader's positions have expired and the start is the end. Start at the earliest message or at a time instead.
- Registers may take at most half of a member's `retained-bytes`. If commits hold more than that, have the limit raised before you upgrade.
- `tally subscribe` exits 1 at its end if messages expired before it read them. A script that can bear such a loss must now allow for that exit code.

### The Kafka gateway

- Gateways with the same `--cluster` [serve their apps together](../docs/guides/gateway.md#a-cluster-of-gateways), and one takes over within about a second when another's process ends. If its machine vanishes, clients wait for their `request.timeout.ms`. There is a service file, and a metric of each group's lag.
- Kafka Connect in distributed mode and MirrorMaker 2 run unmodified. [A guide](../docs/guides/from-kafka.md) moves a team from its own Kafka.
- **Offsets by time go by the records' own timestamps**, as with Kafka. To go by the certified time as before, look the time up in `__receipts.TOPIC`, which has the same offsets.
- Deleting a topic through Kafka's admin client opens a proposal, and the error says which. It passes only with a quorum that includes the app's member. A record pattern on `Decision` must name its new component `opening`.
- Kafka clients can add partitions. In `tally dev`, and with `tally gateway --auto-create-topics`, a topic is made when a client first asks for it. To prevent that in `tally dev`, set `allow.auto.create.topics=false` on consumers, or start your own gateway.
- `__receipts.TOPIC` gives many receipts in each fetch. New records no longer wait behind another partition's backlog, or for a group of nodes that is down.
- `group.protocol=consumer` fails at once in librdkafka too, and a `session.timeout.ms` below 500 is refused.
- Idempotent Java and librdkafka producers mostly go through a recovery that lost nothing without an error, [where the gateway can search their topic](../docs/reference/gateway.md#exactly-once).
- A static member returns to its group without a rebalance, and groups can be deleted.
- After 5 seconds without a quorum, batches get `NOT_ENOUGH_REPLICAS` at once, where they used to time out. A client that counts its retries, such as kafkajs, now uses them up sooner. Raise `retry.retries` if it must outlast an outage.
- A batch with `acks=0` that fails closes its connection.
- The gateway no longer takes a pause for a lost answer, which failed and moved the sends of correct kafkajs and aiokafka apps. If kafkajs gives up on an answer while its connection stays open, a record without a key can now be logged twice, as with Kafka. Add [the guide's lines](../docs/guides/gateway.md#kafkajs) to every idempotent kafkajs producer.
- A user who is removed, or replaced with `tally gateway add-user`, is disconnected. To change a password without a break, add a second user first. A renewed certificate needs no restart.
- A login for an app that another gateway serves is closed, and no longer refused as a wrong password, so clients fail over. The reason is in the gateway's log.
- As with Kafka, `acks` above 1 is refused. Use `acks=all`.
- **As with Kafka 4, a timestamp that is over an hour ahead is refused.** If a native publisher has logged one, Kafka clients see the certified time, and the timestamp in a header. If your apps need such timestamps, start the gateway with `--timestamp-lead unlimited`. They must be in milliseconds.
- `tally gateway --http HOST:PORT` serves [metrics and health](../docs/guides/gateway.md#monitoring).
- kafka-python's admin client sees one broker, and clients that use version 0 of the SASL handshake, such as aiokafka, can log in.
- Short of memory, the gateway reads producers more slowly, so those that are not idempotent keep their order. It refuses only a batch that does not fit even alone, and closes a connection only if other requests fill its user's share.
