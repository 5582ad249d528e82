# KN-1: a quorum of members denied a message that had been acknowledged

Also found as LIB-4, CHK-1b and CHK-8.

**How it showed.** Just after an acknowledgement, `Register.read`, `nextSequence`, `receiptAt`, `span` and `Start.end()` gave the state before it, with no mark. It took a home that died
with the only certificate, a power cut, or merely slow nodes. In a halted group it lasted as long as the halt.

**Cause.** A node answered from its certified height. Only in the governance log did it wait for what it had attested. So five honest members could all be one batch behind.

**Fix.** For a SequenceQuery or HeadProofQuery, serving asks the replica for `Partition.heightOwed`: the higher of what it has attested and the last recovery's base. A replica that has rejoined after amnesia has certified all that it could have attested before.
The answer waits up to a second for that height. If it does not come, or the replica may have forgotten its attestations, the answer goes out marked `possiblyStale`. `QuorumQuery` takes the proofs of a marked answer
but does not count it. `LogQueries` asks again for up to 4 s, and then marks the span or fails with `UNAVAILABLE`. A member that is cut off but has the certificate of all that it attested still counts, since the argument needs only its memory.

Asking the replica replaces the effect `governanceCommitted`, whose copy of the height was lost when a shard missed turns, and was never lowered by a recovery.

**Siblings.** `nextSequence`, the denial of a topic and `Auditor.provenHeight` count only unmarked answers too. `Start.end()` is LIB-10.

**Tests.** `AcknowledgedIsReadTest`, `ReadAfterWriteTest` (with a halted group that has lost three disks), and two in `QueryHandlerTest`. The simulator now demands of every `nextSequence` that it covers what was acknowledged.
With a `nextSequence` and a `span` after acknowledgements added for the purpose, 243 fresh seeds passed. CHK-1b and CHK-8 were not rerun on real processes.

**Cost.** Latest and HeadProof have one more byte. Each takes a turn of the replica, and in a busy partition up to one round of votes. A member with amnesia no longer counts towards a quorum read. Where a batch cannot be certified, a read takes about 5 s to say so.

**Second reading.** A throw-away check ran in 170 fresh seeds (plain, with lost disks, with changes of roster and rights, and with two groups). Every 20 ms it looked for a quorum, liars included, that could have denied a certified batch without a mark,
and at the end for a voter that still owed a height. It found neither. By reading, a node that lacks the partition answers `UNKNOWN_PARTITION`, which is not counted, and the gateway gives Kafka no marked end as final.
`Shard.restart` has no height of its own to restore any more, as the replica is asked for each answer. A node that has restarted alone, or has amnesia, marks all its answers. That stopped a client that may use only that node, against P5, as `ReturningMemberTest` showed.
Such a client now takes a marked answer for `nextSequence`, `lastOf` and `Start.end()`, and its `span` stays marked (`OnlyMemberThatMarksItsAnswersTest`).
After a loss, a liar could still make the answer too high: [NEW-CLIENT-5](bug-new-client-5.md).
