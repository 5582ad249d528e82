# NEW-CLIENT-26: a quorum in which only one member knew of a loss confirmed a lost head

**How it showed.** In a test, written by a developer who was looking for siblings of [NEW-CLIENT-3](bug-new-client-3.md). A recovery had lost a batch. The first five to answer were two liars, two members that had missed the recovery, and one that knew of it.
`span` then ended after the lost message and was not marked, `receiptAt` gave a receipt for it, and a subscriber from the end stopped with `DIVERGED`.

**Cause.** What a recovery kept is believed from f + 1 members, but a quorum need hold only one honest member that knows. The question was closed at the fifth answer.

**Fix.** An answer that names a recovery on which f + 1 members have yet to agree does not count towards the quorum (`Inquiry.dissenters`). So the client waits for the other members, or marks its answer. That holds for every question about a head or a checkpoint.

**Test.** `FewKnowOfTheLossTest`.

**Cost.** A liar that names a false recovery counts as one that does not answer.
