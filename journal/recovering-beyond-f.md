# Recovering beyond f

**Problem.** A node that has forgotten its votes rejoins through five others that remember theirs. With three restored backups there are only four, and publishing
stopped for good. `RecoveryTest` and `RecoverCommandTest` begin by showing that halt.

**Options.**

1. *Let the authorities simply excuse the amnesia, and leave the rest to a view change.* Unsafe. Three empty nodes and two liars are a quorum of reports that knows of no batch.
2. *Let the recovery be a `NewView` that carries the logs.* An empty node would need terabytes from a file, and a second way to start a view would have to be proven.
3. *Let it name the highest proven lock, and fetch the batches later.* A liar can show a true certificate and never supply what lies below it. The partition is then wedged until another recovery.
4. *Name a base whose batches are known to be there, and keep a node silent until it holds that base.* Chosen. Catch-up, `LockQuery` and the view change do the work, and the running replica gains one small class.

"Known to be there" has two parts. What f + 1 reports reach, an honest node holds. What lies above must be in the folder. Nodes that have forgotten still catch up, so after a halt the heads are usually equal and nothing has to be supplied.

**What had to be added.**

- A certificate for a lost batch stays valid, and a liar may keep one. A node that took it would be on a dead branch for good. So replicas keep the bases, and refuse old certificates above them.
- A node that is rebuilt years later needs the bases too, and partitions created after the recovery must begin in its views. The governance log comes too late for that: a node
  fetches a partition before it has read as far as the recovery. So surveys carry the bases, 52 bytes a partition, and a node believes f + 1 peers. Checking the authorities' signatures there would have failed once their keys were retired.
- Two attestations on different branches were always evidence of a lie. After a loss, five honest members have signed such a pair. Both verifiers now require the two views to be of one recovery.
- A running subscriber took a batch that did not continue its chain for the server's lie, and went from member to member for ever. It now stops, but only for a certificate of a later recovery than it has seen, so that a liar cannot stop it with the dead branch.
- The report's counter is stored at the enactment, and is the report's own. Had either step raised the counter to the present time, repeating that step on an old disk would have hidden votes cast since.
- One flag to accept losses would let a liar's loss hide an honest member's. So `--without` names members.

**Checks.** On real processes with 6,000 partitions a report had 7.9 MB and an approval 120 KB, before a base had its hash, which adds 190 KB. Nine rules of the replica and the planner were switched off in turn, and each time a test failed. At first none did without the lock queries, because stuck locks are also shown unasked. But that is paced at ten a second,
and a power cut under load leaves thousands, so the queries stayed and got a story with 500 partitions. `RecoveryUnderLoadTest` passed 200 seeds (`-Drecovery.seeds=200`).

**What a review found.** The first version compared only ranks, which is right on one chain. But a lost branch ranks below all that follows the recovery. In a second recovery, empty nodes took it for their
base and voted, and liars could make it the floor, above which an honest holder had nothing to supply. A node that held it also voted in the new views. `LostBranchTest` shows each.

**Lost branches below a base.** A replica kept only the last recovery's bases. What the first recovery lost lies below the second one's base, so an empty node took it for an ancestor and was stuck for good.

| Option | Why not |
|---|---|
| A node drops a branch that turns out to be dead. | The store, the catalog and every subscription only go forward, and the liar could feed it again. |
| Fetch backwards from the base's hash. | A node would hold a whole log before it could store any of it. |
| Believe old certificates only from f + 1 peers. | After a recovery one honest node may be the only holder. |
| **A plan carries the earlier recoveries' bases.** | Chosen. It costs 52 bytes for each partition and recovery. |

The reports state those bases unsigned, because the authorities' keys may be retired by then. That is why a dispute can need people.

Clients had the same blind spot: a lost head is a true certificate, and looks like one that the others have yet to get. The governance log lists only the losses that somebody proved, and liars prove none. So members now state the base beside each head, and a client believes f + 1.
At first only subscribers from the end asked, to spare the others a wait for five members. A lying home then led those onto the lost branch from all four other starts, and one that had read a lost batch
was not told until the new log grew past it. Now every start asks. A node names its last recovery in its greeting, so an exchange that never had one pays one ping to each member, and nothing for each partition.
The price is seven handshakes for a new subscriber where there were three, and up to 2 s if fewer than five answer. We have not timed it. A liar that names a false recovery can keep a subscriber pinging all members every few seconds.

We rejected two cheaper ways. Asking only the f witnesses fails, because the one honest member among them may have missed the recovery. Delivering at once and marking until the answers are in would mark the first messages of every subscriber.
Members state the whole line of bases, because what an earlier recovery lost lies below the last base.

The test that a node on a lost branch stays silent could not fail. The holder's high claim kept the others catching up, so no quorum ever asked for a view. A quorum now asks, a node on the kept branch must answer, and each of five rules that were switched off in turn fails it.

**Lost topics.** After a loss in the governance log the next topic took the lost one's partition IDs. The lost checkpoint still proved its placement, so a receipt could be made to name either topic. `LostTopicTest` showed three topics with IDs 1 and 2.

| Option | Why not |
|---|---|
| Every batch header names its topic. | 32 more bytes a batch, and the store would have to know topics. A node of another group that had followed the lost decisions would still host the old topic under the new one's ID. |
| The plan says where IDs go on, from what the reports show. | A loss may leave no proof at all, not even of an earlier recovery. |
| Governance waits for `tally recover record`. | A forgotten manual step would stop revocations. |
| **The recovery's number fixes a range of IDs, and a checkpoint states the number.** | Chosen. |

The number is the one thing that the authorities never use twice. Nodes write checkpoints without any app, and voters already recompute them and time a leader that withholds one, so a recovery of group 0 now also enters the log by itself.
IDs have 31 bits, so there are now 1,000 numbers, not a million, each with 2,000,000 IDs, which is 40 full groups. Three tables were arrays by ID and became hash tables, which we have not timed. The usual budget of publisher IDs was
worked out from a topic's last ID, and would have fallen to its least after any recovery. It now counts partitions.

A plan could not be logged once a signer's key had changed. Signing again would need five authorities, and reports under node keys that may be gone. So the log takes the keys of any one epoch, and the list says if they were retired.

**Locks that a recovery gave up.** At first only their certificates were refused. The locks were allowed, because a leader must be able to take any lock that an honest member reports. Liars used one to wedge a partition on a lost
governance height, and another to give a lost topic's partition IDs away. A special case stopped the first, but would have wedged an honest holder.
Now one rule replaces it: such a lock is not adopted, starts no view, and is dropped by its holder, so no honest member reports one.

The holder goes back to the lock of an empty partition. Its head's certificate would be the natural choice, but the journal keeps only the highest lock. The low lock is safe, because the replica is silent until it has the base, and prepares
only on top of what it has certified. The journal still holds the dropped lock until a higher one comes, and each restart drops it again. A liar can still put an abandoned lock in its report, and the planner cannot tell it from one that was committed.

**A lock that the plan keeps.** That reported lock could create one topic where a lost rival had created another, both in the old range of IDs. `LostTopicTest` made a receipt that verified under either name.

| Option | Why not |
|---|---|
| Bind the topic's name and creation into each batch header, and drop the ranges. | It mends the certificate alone. An app's slice names only the ID, so a liar could log what was signed for the lost topic in the new one. Votes, locks, evidence and subscriptions name only the ID too. Each would need the name, on the hot path. |
| The plan keeps no uncertified batch of the governance log. | Two liars beside one lost disk can keep a certificate to themselves, and show it to other groups. They could then cause a loss at will. |
| Renumber at the recovery's checkpoint, and host topics from their creation as before. | Until that checkpoint the lost topic's ID is open under the other's access list, and its receipts verify under the lost name. |
| **An ID is provisional until a checkpoint states it, and the recovery's checkpoint renumbers what is provisional.** | Chosen. No format changes, and neither verifier does. |

A lock can be prepared on a branch that is never certified, but a checkpoint states only what its voters have certified. That is why the checkpoint is the place to give out IDs. Publishers waited for it already.
Readers now do too, which took a special case out of the client, and costs them nothing, since a topic that is not placed is empty. A new partition's first proposal now waits for the sync that used to overlap with that checkpoint.
The recovery's checkpoint states no placements, because its voters may differ on whether an inherited checkpoint below it is certified yet.

**What is left.** Logging the plan is a command of its own, because only an app can write a record to the governance log, and nothing forces the members to run it, though `tally status` asks them to. Other groups' copies of the governance log
are not used in a recovery of group 0.
