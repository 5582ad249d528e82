# CONN-1003: after a recovery that lost nothing, a confirmed first commit is undone and called diverged

**Who found it.** A model that tested the clients and had not written them found it, in commit 44449001f.

**Promise.** It breaks K8, by which a group does not go on before a confirmed commit, and C32 and K29, by which the lag is right.

**How it showed.** A librdkafka 2.3 consumer had joined its group, and its partition had no record yet. All four nodes were killed, and recovered from their own disks without a loss.
The consumer then read 80 new records, committed offset 80 with success, and closed. The admin client gave the group's offset as 0, and the next consumer got all 80 again.
`tally lag` exited 1, and said that the group had diverged because a recovery had lost messages or its offset was beyond the end. Neither is true.

**Control.** When the nodes were only killed and restarted, the offset was 80, the lag was 0, and nothing came again.

**Cause, from reading.** Where a group has no offset yet, `OffsetStore.requireNotLost` compares the committed offset with the end that the recovery kept. Any new record lies beyond that.
So `begunIn` has the commit stored under the earlier recovery, whatever leader epoch it names, and the consumer is told that it succeeded.

**Fix.** The gateway [notes where a running group has begun](bug-gw-805.md), and judges a first commit by that, as it judges a later one by the stored offset. A consumer that checks leader epochs then commits unharmed.
Where a loss cannot be ruled out, the commit is no longer confirmed. It is refused with `ILLEGAL_GENERATION`, and the first offset that may be lost is stored for the group, so `tally lag` is right too.

**Tests.** `OffsetsAcrossGroupsTest#aFirstCommitStandsAfterARecoveryThatHasLostNothing`, and `#soIsOneWhoseGroupHadNoOffset` for the refusal.

**Cost.** Two small writes for each run of a new group that begins at the start.
