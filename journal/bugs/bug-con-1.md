# CON-1: a wiped member voted again in a partition that it had forgotten

**How it showed.** With two liars and one lost disk, which was noticed, honest members certified two batches at height 1 of a new partition, and an acknowledged message was gone at three of them.

**Cause.** A node with amnesia rejoined a partition once its *lock* covered the locks in a quorum's echoes. That is enough for its votes in that partition. But the governance log also
creates partitions, and only a *certified* checkpoint does so. A node that rejoined the governance log with a lock on a placement certified it a moment later, took the partition
for a new one, and voted in view 0 there for the second time.

**Fix.** `Amnesia.rejoinIfSafe` counts an echo only if its lock is no higher than the node's certified height. The rule holds in every partition, because a rekey checkpoint
is a decision too ([FORK-2](bug-fork-2.md)). The proof of P7 in [protocol.md](../../docs/reference/protocol.md#why-it-is-safe) now covers partitions that the node no longer knows.
Keeping the node silent in new partitions up to the highest echoed lock was rejected: that height would have to survive a restart, and it does not mend [FORK-4](bug-fork-4.md).

**Siblings.** [FORK-1](bug-fork-1.md) to [FORK-4](bug-fork-4.md) are other things that a wiped node had forgotten besides its votes.

**Test.** `ForgottenPartitionTest`, which failed before the fix. The planted bug `rejoins-on-a-lock` is the old rule.

The [model](../../testing/model/README.md) had one partition, and so could not see this. It now has a second one that the first creates. With the old rule the search `rejoin-on-a-lock` finds the fork by itself,
and with the new one `new-partition` is safe in all its 156,154 states. The three new searches take about 15 s of processor time.

Random seeds missed it too, because a disk was seldom lost just after a placement. With `--amnesia` every storm loses disks, and also does so while only some members have a new topic's certificate.
With the old rule (`rejoins-on-a-lock-in-a-storm`) the first seed to fail was 166, in which an honest leader proposed twice. All runs also check that amnesia ends only above every view that the node had voted in.
Random runs still have no recoveries.

**Progress.** With this rule and those of FORK-2 to FORK-4, `ProgressTest` passes, in about the time that it took before. Of about 1,700 seeds, spread over `--rosters`, `--politics`, `--amnesia` and
up to three groups, none broke a rule of safety, and none was stuck on a rejoin. Eight failed because an honest leader was accused, or expired records stayed too long. All eight are among the third of the seeds whose clocks
stay up to 28 s apart in the calm, and the five that were run again with closer clocks passed. Their cause has not been confirmed.

**Cost.** Where the view in which a node rejoins inherits an uncertified batch, the node waits for that batch's certificate. The q members that echo are enough to make it.
If an echoed lock is never certified, the node asks for another view after three periods, as it does when an echo is lost.

**Second reading.** By reading, the rule holds through a second loss, and through locks that a recovery has reset. `RejoinPastALoneLockTest` gives one member alone a lock in an idle partition. The wiped node then rejoined
in 1 s, or in 30 s under a leader that left the lock out. But a leader that made a new such lock in every view kept it out: see [NEW-CORE-3](bug-new-core-3.md).
