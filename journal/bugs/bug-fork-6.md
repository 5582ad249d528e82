# FORK-6: a recovery that lost a revocation let kept messages be logged again

**How it showed.** An app was revoked, and a checkpoint in another group removed its row. Group 0 was recovered from backups, which lost the revocation, and the other group's nodes were rebuilt. A resend then
stood twice in a log that had lost nothing. The same holds for a retirement, for a topic's deletion, and in group 0 itself once its log has grown back.

**Cause.** A row may go only once every later batch must refuse its ID. For an ended ID that rested on the governance log, which a recovery can cut short while the partition stays.

**Options.** Keeping ended rows would undo what revoking and retiring are for, which is to free a budget. A list of the removed IDs has no bound. Advice to repeat decisions first does not bind a lying leader.

**Fix.** A topic's checkpoints carry `EndedRows` for each member that has had rows removed in this way: the height and chain hash of the last decision, and a 64-bit set of the credentials. If a replica's governance log
lacks that very batch, those credentials may begin no row in that partition. It is part of the checkpoint, so it outlasts trimming and rebuilding, and every voter demands the same.

**Siblings.** `ProvenAbsence` no longer takes such a checkpoint as proof that a message was never logged, or the library would have sent it again under a new ID.

**Tests.** `LostRevocationTest` for a revocation and a retirement, though not a deletion, `EndedRowsTest` for a second decision after the loss, and `SequencerTest#norIfARecoveryHasLostThatRevocation`.

**Cost.** The format of a checkpoint changed: 4 bytes more, and 57 for each such member. After such a loss, the bar falls on a whole credential, and by chance on one in 64 of that member's others for each one in the set.
The refusal is `FORBIDDEN`, which the library believes only once the decision has been repeated, so until then its messages time out. A new credential mends it. Without a loss nothing is barred. The other credentials are a known issue: see [NEW-CORE-17](bug-new-core-17.md).

**Second reading.** By reading only, also for group 0 once its log has grown back: the bar goes by the chain hash, so a regrown height does not lift it. It outlasts a jump, because the batch after a trim point is the checkpoint that carries it. Nothing was found.
