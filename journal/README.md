# Journal

Each page records one decision or one measurement: the problem, the options that were tried, why one won, and what failed. A page stays when a later one
overturns it, so read its state first. The [reference pages](../docs/README.md#reference) say what holds today.

- **Holds** means that the decision stands. Its figures are still those of the commit on which they were measured.
- **Amended** means that it stands in part, and that the pages named have changed the rest.
- **Superseded** means that the page named has taken its place.

Pages keep the words of their time. The *door* is now admission, a *habit* a baseline rate, *patience* the lateness threshold, a *report* in a view change a `ViewChange`,
a *doubt* a `BadSignature`, a *seal* a rekey checkpoint, and the store's own *checkpoint* an archive pass.

## The key decisions

Read these first.

1. [one-envelope-per-sync](one-envelope-per-sync.md): Thousands of partitions share each signature and each sync.
2. [tags-in-place-of-signatures](tags-in-place-of-signatures.md): Nodes check a MAC, and a publisher's signature only for cause.
3. [waves](waves.md): All leaders propose at the same moment, so that their rounds share three syncs.
4. [the-joint-view-change](the-joint-view-change.md): All of a failed leader's partitions move at once.
5. [rejoining-after-amnesia](rejoining-after-amnesia.md): A node that has lost its disk cannot contradict its own votes.
6. [recovering-beyond-f](recovering-beyond-f.md): The members can restart a group that has lost too many disks.
7. [checkpoints-and-trimming](checkpoints-and-trimming.md): Old messages go, and the chain stays whole.
8. [deciding-together](deciding-together.md): Members govern the exchange through its own log.
9. [writing-once-or-twice](writing-once-or-twice.md): How often a message is written to disk.
10. [a-gateway-without-a-disk](a-gateway-without-a-disk.md): Kafka's clients are served by a gateway that stores all its state in the log.
11. [where-the-time-goes](where-the-time-goes.md): What limits the whole peak today.

## The protocol

| Page | What it records | State |
|---|---|---|
| [one-envelope-per-sync](one-envelope-per-sync.md) | One signed tree holds all that a node says after a sync. | Holds |
| [how-votes-travel](how-votes-travel.md) | Votes go to all, at an interval that follows the node's load. | Amended by [waves](waves.md) |
| [evicting-a-liar](evicting-a-liar.md) | A leader that was caught lying loses its idle partitions too, a few at a time. | **Superseded** by [the-joint-view-change](the-joint-view-change.md) |
| [the-joint-view-change](the-joint-view-change.md) | A view starts from the certified head, so all of a leader's partitions move at once. | Amended by [work-moves-first](work-moves-first.md) |
| [the-joint-view-change-under-attack](the-joint-view-change-under-attack.md) | With changes of keys and recoveries in the model, starts from the head hold, and one gap in the older way is closed. | Holds |
| [work-moves-first](work-moves-first.md) | Under load only a failed leader's waiting work moves at once, and the compiler leaves no branch out. | Amended by [fixed-shares-for-recovery](fixed-shares-for-recovery.md) |
| [fixed-shares-for-recovery](fixed-shares-for-recovery.md) | Serving history and changing views get fixed shares, a returning node fetches only its gap, and silent links are dialled anew. | Amended by [a-late-member](a-late-member.md) |
| [a-late-member](a-late-member.md) | A late replica fetches nothing that waits in its inboxes, a returning one casts no partial votes, and a node steps down only when that pays. | Holds |
| [a-warm-failover](a-warm-failover.md) | A node renews the views of some new partitions once, so that its first failover runs compiled. | Holds |
| [a-detector-on-the-voting-beat](a-detector-on-the-voting-beat.md) | A member that leaves the votes unanswered is missed, and given up once a quorum misses it. | Amended by [a-verdict-that-flickered](a-verdict-that-flickered.md) |
| [a-verdict-that-flickered](a-verdict-that-flickered.md) | A member that is missed stays so until it is heard. Reports that were taken back had cost a freeze half a second. | Holds |
| [waves](waves.md) | Leaders propose in waves, routine checkpoints go together, and envelopes that no quorum needs go unchecked. A first try at waves lost. | Amended by [waves-in-step](waves-in-step.md) and [the-fixed-cost-of-a-wave](the-fixed-cost-of-a-wave.md) |
| [the-fixed-cost-of-a-wave](the-fixed-cost-of-a-wave.md) | COMMITs count on the link's word, and small messages leave with others. The protocol's CPU was not halved. | Holds |
| [delivering-on-commits](delivering-on-commits.md) | Delivering one round earlier gains a fifth between sites, but weakens P2 across a change of keys. | Holds, and kept as a patch |
| [waves-in-step](waves-in-step.md) | Where a wave's time goes. A phase lock keeps relays from missing their wave, and batches are written before their sync. Waiting for relays lost. | Holds |
| [slow-lines-and-bare-quorums](slow-lines-and-bare-quorums.md) | Queues excuse a leader for only a second. Four controls for a bare quorum won in simulation and lost on real processes. | Holds |
| [view-changes](view-changes.md) | A certificate is a lock, and a view change is the only repair. | Amended by [leader-changes-that-do-not-feed-themselves](leader-changes-that-do-not-feed-themselves.md) and [attacking-the-vetoes](attacking-the-vetoes.md) |
| [rejoining-after-amnesia](rejoining-after-amnesia.md) | A node that has lost its disk abstains until a view change echoes its nonce. | Amended by [recovering-beyond-f](recovering-beyond-f.md) and [modelling-the-core](modelling-the-core.md) |
| [recovering-beyond-f](recovering-beyond-f.md) | A quorum of authorities restarts a group that has lost too many disks. | Amended by [proving-a-recovery](proving-a-recovery.md) |
| [a-list-of-sources](a-list-of-sources.md) | A recovery reads old data folders by itself, so operators swap none. | Holds |
| [proving-a-recovery](proving-a-recovery.md) | Nodes and clients follow a recovery only on the signatures of a quorum of authorities, more than f of them with keys in use. | Amended by [KB-7](bugs/bug-kb-7.md) and [KB-19](bugs/bug-kb-19.md) |
| [checkpoints-and-trimming](checkpoints-and-trimming.md) | A checkpoint is a batch of its own, and a function of the chain. | Amended by [deciding-together](deciding-together.md), [publisher-ids-that-end](publisher-ids-that-end.md) and [proving-who-and-where](proving-who-and-where.md) |
| [tags-in-place-of-signatures](tags-in-place-of-signatures.md) | Nodes check a MAC, and a publisher's signature only for cause. | Amended by [cheaper-tags](cheaper-tags.md) |
| [cheaper-tags](cheaper-tags.md) | A tag is SipHash, and not HMAC. | Holds |
| [flat-batches](flat-batches.md) | A slice is one array and one flat object, and shares no buffer. | Holds |
| [publisher-identity](publisher-identity.md) | A publisher ID holds both of an app's keys, and a session fences its earlier self. | Amended by [publisher-ids-that-end](publisher-ids-that-end.md) and [proving-who-and-where](proving-who-and-where.md) |
| [publisher-ids-that-end](publisher-ids-that-end.md) | Publisher IDs expire, so that a partition can forget them. | Amended by [attacking-the-shares](attacking-the-shares.md) and [rows-without-a-vote](rows-without-a-vote.md) |
| [rows-without-a-vote](rows-without-a-vote.md) | A renewal takes over its predecessor's row, and each member assigns a fixed stock of further rows. | Holds |
| [proving-who-and-where](proving-who-and-where.md) | A receipt proves its topic and the member that published it. | Holds |
| [handing-over-a-period](handing-over-a-period.md) | Certified headers enclose a period, and a quorum's signed word closes its idle ends and counts its partitions. | Amended by [PROOF-301](bugs/bug-proof-301.md), [PROOF-304](bugs/bug-proof-304.md) and [KN-14](bugs/bug-kn-14.md) |
| [proofs-that-outlast-their-keys](proofs-that-outlast-their-keys.md) | One hash in the governance log lets an archive be judged by the roster of that epoch. | Holds |
| [what-counts-as-evidence](what-counts-as-evidence.md) | Evidence is two votes that no honest node signs together. | Holds |
| [format-levels](format-levels.md) | Every batch states the level whose rules judge it. | Holds |
| [levels-that-run](levels-that-run.md) | No batch is begun below level 3, and a rule asks for its level by name. | Holds, with level 4 since [KN-46](bugs/bug-kn-46.md) |
| [level-2-fields](level-2-fields.md) | Receipts carry only the latest changes of the roster, and other fields wait for their readers. | Amended by [any-number-of-changes](any-number-of-changes.md) |
| [many-groups](many-groups.md) | Further groups follow the governance log down a tree. | Holds |
| [several-groups-in-a-node](several-groups-in-a-node.md) | One process hosts a member's groups, on shares of its threads and budgets. A quiet group is no cheaper. | Holds |
| [growing-a-topic](growing-a-topic.md) | A topic grows by a further placement, which every node announces to its clients. | Holds |
| [placing-by-load](placing-by-load.md) | The command picks a topic's groups by their messages, bytes and partitions together. | Holds |
| [summing-up-many-nodes](summing-up-many-nodes.md) | `status` and the console sum nodes up by member, and `describe` rests on certified figures. | Holds |
| [ageing-in-strides](ageing-in-strides.md) | Records age only by the time that checkpoints witness, so a leap of the clocks trims nothing. | Holds |

## Leaders and progress

| Page | What it records | State |
|---|---|---|
| [judging-whole-members](judging-whole-members.md) | Replicas accuse a slow or lying member as a whole, in their heartbeats. | **Superseded** by [one-measure-of-a-leader](one-measure-of-a-leader.md) |
| [failing-over](failing-over.md) | The first steps towards a quick failover and return. | Amended by [a-frozen-member-in-a-third-of-a-second](a-frozen-member-in-a-third-of-a-second.md) |
| [a-frozen-member-in-a-third-of-a-second](a-frozen-member-in-a-third-of-a-second.md) | A busy member that falls silent is missed sooner. | Amended by [leader-changes-that-do-not-feed-themselves](leader-changes-that-do-not-feed-themselves.md) and [one-measure-of-a-leader](one-measure-of-a-leader.md) |
| [the-first-failover](the-first-failover.md) | A process's first failover is slow because it throws away compiled code. | Amended by [a-warm-failover](a-warm-failover.md) |
| [leader-changes-that-do-not-feed-themselves](leader-changes-that-do-not-feed-themselves.md) | Timeouts have no ceiling, and view changes take turns. | Amended by [attacking-the-vetoes](attacking-the-vetoes.md) and [one-measure-of-a-leader](one-measure-of-a-leader.md) |
| [one-measure-of-a-leader](one-measure-of-a-leader.md) | One measure judges leaders, one timer backs it up, and trust returns in steps. | Amended by [the-joint-view-change](the-joint-view-change.md) and [a-detector-on-the-voting-beat](a-detector-on-the-voting-beat.md) |
| [every-veto-lets-go](every-veto-lets-go.md) | Every reason to withhold a vote has a release that needs no vote. | Amended by [attacking-the-vetoes](attacking-the-vetoes.md) |
| [floods-rivals-and-dead-links](floods-rivals-and-dead-links.md) | A flooding peer counts as down, evidence sentences a leader, and slices go round a dead link. | Amended by [stepping-down-sooner](stepping-down-sooner.md) |
| [stepping-down-sooner](stepping-down-sooner.md) | A node with a deep backlog, or one that a quorum misses, sends its clients away within about half a second. | Holds |
| [what-a-failure-costs](what-a-failure-costs.md) | Every target for failures, with its result, and the timeline and second design of each miss. | Amended by [the-misses-under-faults](the-misses-under-faults.md) |
| [the-misses-under-faults](the-misses-under-faults.md) | The latest figure for each target under faults, with the timeline, the cause and the designs of each miss. | Holds |
| [stopping-gracefully](stopping-gracefully.md) | A stopping node gives its partitions and its clients away first. | Amended by [walling-off-the-client](walling-off-the-client.md) |

## Overload and shares

| Page | What it records | State |
|---|---|---|
| [surviving-overload](surviving-overload.md) | Six ways in which an overload fed itself. | Amended by [holding-overload-at-the-door](holding-overload-at-the-door.md) |
| [holding-overload-at-the-door](holding-overload-at-the-door.md) | Overload waits at admission, where a flood delays only its sender. | Amended by [an-overload-that-does-not-feed-itself](an-overload-that-does-not-feed-itself.md) and [credits](credits.md) |
| [credits](credits.md) | One admission controller for each node, with one law. A flood and a storm still miss their targets. | Amended by [turns-credits-and-first-messages](turns-credits-and-first-messages.md) |
| [a-replica-that-is-behind](a-replica-that-is-behind.md) | It does less for each batch. The archive pass is what put it behind. A storm and a restart still miss their targets. | Amended by [turns-credits-and-first-messages](turns-credits-and-first-messages.md) |
| [turns-credits-and-first-messages](turns-credits-and-first-messages.md) | Each peer has one share of the replica, admission starves nobody, and a client leaves a frozen home before its first message. | Amended by [an-overload-in-which-moving-gains-nothing](an-overload-in-which-moving-gains-nothing.md) |
| [an-overload-in-which-moving-gains-nothing](an-overload-in-which-moving-gains-nothing.md) | Guests wait as long as a node's own apps. It has the timelines of an overload, a freeze, spam and distance. | Holds |
| [one-statement-for-many-partitions](one-statement-for-many-partitions.md) | A view change in O(1) would save 10 to 20 ms. It is designed and modelled, and not built. | Holds |
| [narrow-lines](narrow-lines.md) | Two rigs for full networks, which show the collapse after a freeze. Seven changes were tried, and none cured it. | Holds |
| [an-overload-that-does-not-feed-itself](an-overload-that-does-not-feed-itself.md) | Clients are shown proof that moving to another member will not help. | Amended by [hedging](hedging.md) |
| [rights-under-a-lying-leader](rights-under-a-lying-leader.md) | Every voter checks rights and rates for itself. | Amended by [every-veto-lets-go](every-veto-lets-go.md) |
| [shares-that-come-back](shares-that-come-back.md) | Each member has a share of the governance log, the disks and the connections. | Amended by [attacking-the-shares](attacking-the-shares.md) |

## Governance and keys

| Page | What it records | State |
|---|---|---|
| [founding-without-a-trusted-party](founding-without-a-trusted-party.md) | Each member makes its own keys, and all compare one fingerprint. | Holds |
| [deciding-together](deciding-together.md) | Every change is a motion that authorities sign. | Amended by [shares-that-come-back](shares-that-come-back.md) |
| [private-topics](private-topics.md) | A new topic is private, a shared one has a least age, and a gateway serves no unlisted common name of a rival. | Holds |
| [guests](guests.md) | A guest carries its expiry in its identity, has only what is granted, and gets an excerpt in place of the governance log. | Holds |
| [encrypted-topics](encrypted-topics.md) | Clients seal each message under its own key, and believe only keys that go back to a member's first authority key. | Amended by [keys-from-the-readers-nodes](keys-from-the-readers-nodes.md) |
| [keys-from-the-readers-nodes](keys-from-the-readers-nodes.md) | Apps hold no lasting secret. The readers' nodes hand out a chain of keys, which each revocation moves on. | Amended by [handed-keys-under-attack](handed-keys-under-attack.md) |
| [handed-keys-under-attack](handed-keys-under-attack.md) | A step counts from its batch's end, a waiting reader says why and reads on, and a publisher that may not read tries every step. | Holds |
| [changing-the-roster](changing-the-roster.md) | The roster changes one seat at a time, and a seat is one replica through all its keys. | Amended by [counting-peers](counting-peers.md) |
| [growing-the-exchange](growing-the-exchange.md) | A view names its number of members, a replica ends at a resize as in a crash, and a newcomer fetches the history before it has a vote. | Holds |
| [admitting-a-member](admitting-a-member.md) | A proof is judged by the members of its own view, a client asks for its quorum each time, and `tally` refuses only on the word of more than f. | Amended by [a-vacant-seat](a-vacant-seat.md) |
| [a-vacant-seat](a-vacant-seat.md) | A vacant seat holds a key that verifies nothing, a charter states its generation, and an heir gets a topic but never its keys. | Holds |
| [letting-a-member-leave](letting-a-member-leave.md) | A vacant seat stays vacant, the smaller f holds from the enactment on, and a leaver tells the others before it stops. | Holds |
| [any-number-of-changes](any-number-of-changes.md) | Counters go by a node's own keys, and a receipt stands alone unless it is asked to be small. | Holds |
| [counting-peers](counting-peers.md) | What a peer has said goes with its key, and a change is complete only when every node has it. | Holds |
| [when-retired-keys-leak](when-retired-keys-leak.md) | A certificate counts while more than f of its keys are in use, or else needs an anchor. | Holds |
| [confirming-a-revocation](confirming-a-revocation.md) | A decision is confirmed only once every group has stored it, and there is no lease. | Holds |

## Storage

| Page | What it records | State |
|---|---|---|
| [writing-once-or-twice](writing-once-or-twice.md) | Data goes to a journal, and is then sorted by partition. | Amended by [a-cheaper-store](a-cheaper-store.md) |
| [syncing-the-journal](syncing-the-journal.md) | The journal reuses its files, and tells a torn write from rot. | Holds |
| [a-cheaper-store](a-cheaper-store.md) | The store's CPU was cut, and it writes once where sorting does not pay. | Amended by [never-standing-still](never-standing-still.md) and [a-lighter-journal-thread](a-lighter-journal-thread.md) |
| [packing-the-journal](packing-the-journal.md) | The journal takes fewer bytes for each message. | Amended by [publisher-ids-that-end](publisher-ids-that-end.md) and [proving-who-and-where](proving-who-and-where.md) |
| [a-lighter-journal-thread](a-lighter-journal-thread.md) | Frames are applied in the background, and a busy disk does not sort what expires within minutes. | Amended by [a-bundle-in-the-journal](a-bundle-in-the-journal.md) |
| [a-bundle-in-the-journal](a-bundle-in-the-journal.md) | Votes name their bundle, the store works from short notes, and a replay is bounded. | Holds |
| [cold-history](cold-history.md) | Old history as sealed segments in a folder or a bucket, and a lost disk's start from them. | |
| [cold-history-measured](cold-history-measured.md) | Every target of cold history and growth, the cause of each miss, and wide windows for fast readers. | |
| [never-standing-still](never-standing-still.md) | The appending thread never waits for the sorting of history. | Holds |
| [cutting-blocks-at-the-trim-point](cutting-blocks-at-the-trim-point.md) | A block is cut, so that a liar cannot choose how much space is wasted. | Holds |
| [a-full-disk-and-repairs](a-full-disk-and-repairs.md) | What a full disk does, and whom a node asks for a repair. | Amended by [shares-that-come-back](shares-that-come-back.md) |
| [auditing-without-touching](auditing-without-touching.md) | An audit opens a data folder over a disk that diverts every write. | Holds |
| [files-that-lose-their-names](files-that-lose-their-names.md) | Each sync checks that the file still has its name, and the mark says how far the journal has got. | Holds |

## The node

| Page | What it records | State |
|---|---|---|
| [threads-of-a-node](threads-of-a-node.md) | A node has a fixed set of threads, with one for each kind of traffic. | Amended by [cost-of-a-frame](cost-of-a-frame.md), [choosing-a-collector](choosing-a-collector.md) and [one-assembly-and-one-set-of-lies](one-assembly-and-one-set-of-lies.md) |
| [serving-clients](serving-clients.md) | Acknowledgements and deliveries are made off the replica's thread. | Amended by [the-cost-of-a-delivery](the-cost-of-a-delivery.md), [a-mass-return](a-mass-return.md) and [publisher-ids-that-end](publisher-ids-that-end.md) |
| [identities-in-tls](identities-in-tls.md) | An identity key signs a TLS key, so one process can hold thousands of identities. | Holds |
| [watching-without-touching](watching-without-touching.md) | Metrics, health checks and logs must not slow the replica. | Holds |
| [timing-the-stages](timing-the-stages.md) | A node follows a sample of slices from outside the replica, to say where they spent their time. | Holds |
| [telling-when-a-group-is-halted](telling-when-a-group-is-halted.md) | The tools tell a halted group from one that is merely caught up. | Holds |
| [a-console-without-a-login](a-console-without-a-login.md) | The console answers only callers on the node's own machine. | Holds |
| [drawing-six-thousand-leaders](drawing-six-thousand-leaders.md) | The console draws each partition in the band of its usual leader. | Holds |

## Clients and the gateway

| Page | What it records | State |
|---|---|---|
| [one-way-to-resume](one-way-to-resume.md) | Resuming is a write, and a save replaces only the position that its reader resumed from. | Amends [positions-that-last](positions-that-last.md) |
| [rooms-and-one-table](rooms-and-one-table.md) | The gateway asks for habits, one table says where any reader goes on, and stored facts have names. | Holds |
| [offsets-that-jump](offsets-that-jump.md) | Kafka's offsets name their recovery, so none is used twice. | Amends [facts-beside-an-offset](facts-beside-an-offset.md) |
| [where-a-group-began](where-a-group-began.md) | No rule can always tell where a Kafka group without a commit began. | Replaced by [naming-the-reading-connection](naming-the-reading-connection.md) |
| [naming-the-reading-connection](naming-the-reading-connection.md) | A member is made to name its group where it reads, so nothing about its start is guessed. | Amended by [testing-starts-and-leases](checks/testing-starts-and-leases.md) and [a-beginning-is-a-fetch](a-beginning-is-a-fetch.md) |
| [a-beginning-is-a-fetch](a-beginning-is-a-fetch.md) | A Kafka group is given an end only in the partition in which it has fetched from one. | |
| [one-lease-for-all-readers](one-lease-for-all-readers.md) | Kafka's groups hold a lease too, and a lone reader pauses without its own. | Holds |
| [facts-beside-an-offset](facts-beside-an-offset.md) | A commit stores its recovery, and how many partitions its group began with | Amended by [offsets-that-jump](offsets-that-jump.md) |
| [positions-that-last](positions-that-last.md) | Positions belong to an app's name, are written in layers, and have an allowance of their own. | Amends [a-gateway-without-a-disk](a-gateway-without-a-disk.md) |
| [groups-without-a-coordinator](groups-without-a-coordinator.md) | Java subscribers divide a topic through one register, and a member finds its groups by their writes. | Holds |
| [cheaper-sealing](cheaper-sealing.md) | What encryption costs a client. A native cipher gained nothing. | Amended by [a-second-replay](a-second-replay.md) |
| [a-second-replay](a-second-replay.md) | A publisher that seals keeps its catalog. Replaying the governance log again had caused the long tail of encrypted topics. | Holds |
| [resuming-a-publisher](resuming-a-publisher.md) | A restarted publisher guesses its sequence number, and is corrected by proof. | Amended by [publisher-ids-that-end](publisher-ids-that-end.md) |
| [when-a-client-changes-member](when-a-client-changes-member.md) | A client suspects a member first, and leaves once another has answered. | **Superseded** by [hedging](hedging.md) |
| [hedging](hedging.md) | A client asks a second member when the first is late, and moves to one that wins. | Amended by [held-standbys](held-standbys.md) |
| [held-standbys](held-standbys.md) | A client holds f idle connections, on which it hears that its member is missed. | Amended by [leaving-a-frozen-member](leaving-a-frozen-member.md) and [a-start-on-one-connection](a-start-on-one-connection.md) |
| [leaving-a-frozen-member](leaving-a-frozen-member.md) | After a notice a client waits 25 ms for a pong. Four controls that were to go stay. | Holds |
| [a-start-on-one-connection](a-start-on-one-connection.md) | A client gets the proof of one topic, and a quorum's signed answers through its home. | Amended by [introducing-new-apps](introducing-new-apps.md) |
| [introducing-new-apps](introducing-new-apps.md) | A home tells its peers of each new app, so that a crowd's credentials hold up no proposal. | Holds |
| [catching-up-in-the-client](catching-up-in-the-client.md) | A subscriber verifies history faster than one thread could. | Holds |
| [a-mass-return](a-mass-return.md) | History is what is seconds old, and it gets a quarter of the cores and no allowance. | Amended by [reading-a-backlog](reading-a-backlog.md) |
| [reading-a-backlog](reading-a-backlog.md) | A backlog travels as cold history stores it, and the window grows with the round trip. | Holds |
| [a-thousand-replicas](a-thousand-replicas.md) | 143 groups ran on one machine, through a freeze, new keys and outages. The checker found no violation. A change of keys and a start of all are bound by its cores. | Holds |
| [returns-against-their-targets](returns-against-their-targets.md) | Each target for backlogs and for size, what was tried for it, and why it is met or missed. | Holds |
| [mirrors](mirrors.md) | Backlogs come from processes without a vote, whose word never counts. | Amended by [mirrors-as-sources](mirrors-as-sources.md) |
| [mirrors-as-sources](mirrors-as-sources.md) | A reader asks every mirror before a gap, leaves a slow one in time, and blames none for what is true. | Holds |
| [refilling-a-store](refilling-a-store.md) | All peers refill a lost store at once, and buckets may be locked. | Holds |
| [cheap-clients](cheap-clients.md) | A client checks each vote once, and paces its requests. | Amended by [walling-off-the-client](walling-off-the-client.md) |
| [a-gateway-without-a-disk](a-gateway-without-a-disk.md) | The gateway keeps what Kafka's clients expect of a broker in the exchange. | Amended by [producers-without-a-pool](producers-without-a-pool.md) and [one-gateway-for-an-app](one-gateway-for-an-app.md) |
| [producers-without-a-pool](producers-without-a-pool.md) | Kafka producers use publisher IDs that expire. | Holds |
| [slowing-down-and-not-refusing](slowing-down-and-not-refusing.md) | The gateway reads more slowly when it is short of memory, and sends nothing without a quorum. | Holds |
| [kafkajs-without-guesses](kafkajs-without-guesses.md) | A pause no longer counts as a lost answer, and what Kafka's own broker does to kafkajs. | Holds |
| [outside-the-promises](outside-the-promises.md) | Which cases take more than f faults or are the client's own doing, with runs on Kafka's own broker. | Holds |
| [what-kafkajs-does-not-say](what-kafkajs-does-not-say.md) | Why no gateway can tell some of kafkajs's retries from new sends. | Holds |
| [one-gateway-for-an-app](one-gateway-for-an-app.md) | Only one gateway at a time serves an app. | Amended by [a-cluster-of-gateways](a-cluster-of-gateways.md) |
| [a-cluster-of-gateways](a-cluster-of-gateways.md) | Standbys stay up, send clients to the holder, and take its claim without waiting for that to run out. | Amended by [gateways-that-cannot-see-each-other](gateways-that-cannot-see-each-other.md) |
| [gateways-that-cannot-see-each-other](gateways-that-cannot-see-each-other.md) | Four faults of a handover between gateways that both run, and a probe that says who reaches the exchange. | Holds |
| [one-cluster-for-kafkas-clients](one-cluster-for-kafkas-clients.md) | Which brokers each client is shown, why Java's has one for each group of nodes, and what that costs when a gateway freezes. | Amends [a-cluster-of-gateways](a-cluster-of-gateways.md) and [reading-through-the-gateway](reading-through-the-gateway.md) |
| [kafkas-toolbox](kafkas-toolbox.md) | Topics on first use, offsets by the records' own time, proposals to delete topics, a trial of the guide, and other people's programs as tests. | Holds |
| [reading-through-the-gateway](reading-through-the-gateway.md) | Receipts in bulk, a second subscriber for backlogs, a group of nodes that is down, and where the gateway's CPU goes. | Holds |
| [the-gateway-in-the-simulator](the-gateway-in-the-simulator.md) | A class loader turns the gateway's clocks, timers and chance to the simulator's. | Holds |
| [a-second-verifier](a-second-verifier.md) | A verifier was written from the specification alone, to test it. | Holds |

## The shape of the code

| Page | What it records | State |
|---|---|---|
| [moving-and-renaming](moving-and-renaming.md) | The present folders and names, and how we know that they changed no behaviour. | Holds |
| [walling-the-core](walling-the-core.md) | The safety core imports no heuristic, and checks its own invariants. | Holds |
| [walling-off-the-client](walling-off-the-client.md) | One package of the client decides what is true. | Holds |
| [one-assembly-and-one-set-of-lies](one-assembly-and-one-set-of-lies.md) | The node and the simulator share their wiring and their lies. | Holds |
| [cycles-and-one-rate-limiter](cycles-and-one-rate-limiter.md) | Packages form no cycles, and no two classes share a name. | Holds |
| [how-long-the-check-takes](how-long-the-check-takes.md) | What the check runs, and how long that takes. | Amended by [warm-jvms-and-one-queue](warm-jvms-and-one-queue.md) |
| [a-fast-start](a-fast-start.md) | The start cache, and what else makes a command, a node and a gateway start sooner. | Amended by [a-restart-under-load](a-restart-under-load.md) |
| [a-restart-under-load](a-restart-under-load.md) | Where a restart's CPU goes. The cache now holds native libraries and picocli. Method profiles and other compiler settings lost. | Holds |
| [warm-jvms-and-one-queue](warm-jvms-and-one-queue.md) | How the tests were made cheaper, and the commands that sweep seeds and compare traces. | Amended by [two-queues](two-queues.md) |
| [two-queues](two-queues.md) | The full check ran out of lanes before cores. Simulated work has its own queue, and a failed job keeps its logs. | Holds |
| [cheaper-seeds](cheaper-seeds.md) | What a simulated seed costs, and how it was made cheaper. | Holds |

## Testing and attacks

| Page | What it records | State |
|---|---|---|
| [a-check-for-eight-cores](a-check-for-eight-cores.md) | The check has a small part for CI, and a large one for 32 cores. It amends [two-queues](two-queues.md). | Holds |
| [closing-the-wrong-results](closing-the-wrong-results.md) | What became of the 31 wrong results, where the plan was wrong, and the runs on the merged fixes. | Holds |
| [simulating-the-exchange](simulating-the-exchange.md) | The simulator checks the rules as well as the promises. | Amended by [simulating-halts](simulating-halts.md) and [one-assembly-and-one-set-of-lies](one-assembly-and-one-set-of-lies.md) |
| [two-stalls-of-a-rejoin](two-stalls-of-a-rejoin.md) | Two ways in which a wiped member could not rejoin an idle partition. | Holds |
| [stories-with-costs](stories-with-costs.md) | Simulated machines whose work takes time, and how close they come to real ones. | Holds |
| [simulating-halts](simulating-halts.md) | Why the simulator missed two halts, and how it now finds them. | Holds |
| [modelling-the-core](modelling-the-core.md) | A model in Spin tries every run of the core within its bounds. | Holds |
| [injecting-faults](injecting-faults.md) | Real nodes lie and fail under another main class. | Amended by [one-assembly-and-one-set-of-lies](one-assembly-and-one-set-of-lies.md) |
| [judging-a-history](judging-a-history.md) | A checker that shares no code with the system judges every run. | Holds |
| [fuzzing](fuzzing.md) | The fuzzer edits real messages and signs them, to get past the signatures. | Holds |
| [storms](storms.md) | Overlapping faults test the promises from outside. | Holds |
| [promises-after-the-rewrite](promises-after-the-rewrite.md) | Two workloads crashed nodes while the rewritten store was busy. | Holds |
| [attacks-that-worked](attacks-that-worked.md) | Two readings by an attacker found ways to stop a partition or exhaust a node. | Amended by [every-veto-lets-go](every-veto-lets-go.md), [shares-that-come-back](shares-that-come-back.md) and [publisher-ids-that-end](publisher-ids-that-end.md) |
| [attacking-the-vetoes](attacking-the-vetoes.md) | Liars could keep six vetoes set, and could pass over the honest leaders. | Holds |
| [attacking-the-shares](attacking-the-shares.md) | The accounting around publisher IDs and shares had holes. | Holds |
| [attacking-the-measures](attacking-the-measures.md) | Liars could lengthen the period, and could keep every honest node from calling itself current. | Holds |

## Measurements

| Page | What it records | State |
|---|---|---|
| [a-machine-against-its-targets](a-machine-against-its-targets.md) | Every target for what one machine carries, and for each miss its profile, its roofline and the designs that were tried. | Holds |
| [the-hot-path-against-its-targets](the-hot-path-against-its-targets.md) | Every target of the rebuilt hot path, and for each miss its profile, its roofline and the designs that were tried. | Holds |
| [old-controls-and-new](old-controls-and-new.md) | What real machines said of the rebuilt controls. Most targets are still missed there. | Holds |
| [the-final-runs](the-final-runs.md) | Every run on one machine after the hot path was rebuilt, with its command. | Amended by [a-machine-against-its-targets](a-machine-against-its-targets.md) |
| [earlier-changelog](earlier-changelog.md) | What the changelog said of two earlier releases, before it was cut to the steps of an upgrade. | A record |
| [earlier-figures](earlier-figures.md) | The tables of results from before those runs. | **Superseded** by [the-final-runs](the-final-runs.md) |
| [runs-on-one-machine](runs-on-one-machine.md) | Every run of the targets on one machine, and why most miss. | Holds |
| [runs-on-separate-machines](runs-on-separate-machines.md) | The runs with a machine for each node, before waves. | Holds |
| [on-separate-machines](on-separate-machines.md) | Where the time goes at the full peak. | Holds |
| [where-the-time-goes](where-the-time-goes.md) | The whole peak, stage by stage and machine by machine, beside its limit. On busy hosts the seconds come from admission and from late nodes. | Holds |
| [following-the-bottleneck](following-the-bottleneck.md) | What six cores carry under thin clients, the flat profile that stands in the way, the settings that were tried, and the commands on large inputs. | Holds |
| [who-goes-first](who-goes-first.md) | Turns of different lengths for a node's threads, why the store has no low priority, and what the JVM's options cost. | Amended by [three-last-settings](three-last-settings.md) |
| [every-pass-over-a-message](every-pass-over-a-message.md) | Each copy, hash and call that a message costs a node, which are done twice, and what other paces of the waves gain. | Holds |
| [three-last-settings](three-last-settings.md) | Uncounted branches, a third thread for clients, and turns on a calm host. None is worth shipping. | Holds |
| [turns-on-a-full-thread](turns-on-a-full-thread.md) | Why a busy subscriber fell seconds behind at the whole peak, the library's roofline, two groups with a crowd, and the commands. | Holds |
| [one-gateway-at-speed](one-gateway-at-speed.md) | What one gateway carries, and the two threads that limit it. | Holds |
| [waves-on-separate-machines](waves-on-separate-machines.md) | One group, 22 groups and the whole peak, with waves and a machine for each node. | Holds |
| [what-the-new-promises-cost](what-the-new-promises-cost.md) | Expiring IDs and shares added 3 to 6 ms to the p99 on a quiet machine. | Holds |
| [measuring-a-run](measuring-a-run.md) | How the benchmark offers load without fooling itself. | Holds |
| [running-kafka-beside-it](running-kafka-beside-it.md) | How Kafka is run and tuned for the comparison. | Holds |
| [when-the-disk-slows-down](when-the-disk-slows-down.md) | One disk cannot take seven copies for long, and nor can it take as much from plain writers. | Amended by [never-standing-still](never-standing-still.md), [an-overload-that-does-not-feed-itself](an-overload-that-does-not-feed-itself.md) and [packing-the-journal](packing-the-journal.md) |
| [where-the-brokers-cpu-goes](where-the-brokers-cpu-goes.md) | The brokers' profile is flat, and their CPU buys a shorter delay. | Holds |
| [the-replicas-cost-per-batch](the-replicas-cost-per-batch.md) | A batch costs the replica's thread mostly cache misses. | Amended by [the-replicas-cache-misses](the-replicas-cache-misses.md) |
| [what-the-restructuring-cost](what-the-restructuring-cost.md) | The restructuring slowed the replica's thread, and little of that has been won back. | Holds |
| [the-replicas-cache-misses](the-replicas-cache-misses.md) | A round's partitions are prefetched together. The thread is still far from its target. | Amended by [a-bundle-at-a-time](a-bundle-at-a-time.md) |
| [a-bundle-at-a-time](a-bundle-at-a-time.md) | A round goes through one phase at a time, and a partition is looked at again only where work waits. | Holds |
| [the-cost-of-a-delivery](the-cost-of-a-delivery.md) | Deliveries are gathered, to save writes. | Amended by [where-the-brokers-cpu-goes](where-the-brokers-cpu-goes.md) and [one-frame-for-a-wave](one-frame-for-a-wave.md) |
| [one-frame-for-a-wave](one-frame-for-a-wave.md) | A client gets a wave's proofs in one frame, at once, with each bundle's votes once. | Holds |
| [paces-on-the-clients-path](paces-on-the-clients-path.md) | Longer gaps between requests and frames cost delay, and save little CPU. | Holds |
| [watches-for-idle-subscribers](watches-for-idle-subscribers.md) | Standbys tell a subscriber when its partitions grow, instead of being asked. | Holds |
| [cost-of-a-frame](cost-of-a-frame.md) | What a frame costs, and why our own TLS loop stays. | Holds |
| [choosing-a-collector](choosing-a-collector.md) | Which garbage collector a node uses, and with what sizes. | Amended by [what-the-compilers-cost](what-the-compilers-cost.md) |
| [what-the-compilers-cost](what-the-compilers-cost.md) | Nothing is compiled over and over. The options that protect failovers and restarts cost 9% of a node. | Holds |
| [long-histories-measured](long-histories-measured.md) | How catching up and retention fare with long histories. | Amended by [catching-up-in-the-client](catching-up-in-the-client.md) |
| [comparing-two-commits](comparing-two-commits.md) | One command runs two commits in turn, and pins their nodes from outside. | Holds |
| [verifying-many-files](verifying-many-files.md) | `tally verify` shares its checked signatures, and uses all cores. | Holds |
| [baseline](baseline.md) | The first figures, beside Kafka's. | **Superseded** by [runs-on-one-machine](runs-on-one-machine.md) |
| [steady-under-load](steady-under-load.md) | The first changes that kept the baseline from collapsing. | Amended by [how-votes-travel](how-votes-travel.md), [choosing-a-collector](choosing-a-collector.md) and [leader-changes-that-do-not-feed-themselves](leader-changes-that-do-not-feed-themselves.md) |
| [the-fault-workloads](the-fault-workloads.md) | The first runs of the three fault workloads. | **Superseded** by [runs-on-one-machine](runs-on-one-machine.md) |
| [what-the-bug-fixes-cost](what-the-bug-fixes-cost.md) | What the bug fixes since e5fc271fd cost |

## Bugs

[bugs/](bugs/README.md) has a page for each bug. Where one of those contradicts a page above, it holds.

## Checks

[checks/](checks/README.md) has the reports of testing, of the promise check and of the readings of the safety core.
