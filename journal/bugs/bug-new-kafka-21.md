# NEW-KAFKA-21: a confirmed commit was undone by the same consumer's earlier one

**How it showed.** A tester of the clients found it, on real processes. In an outage a consumer committed 10, lost its connection, and committed 20. That was confirmed, and the group's offset was then 10.

**Cause.** Requests about groups kept their order only within one connection. Both waited for the claim, and a future runs what waits for it last in, first out.

**Fix.** All of an app's requests about groups take their turns in the order in which they came. So no commit, read, join or leave overtakes another.

**What was left.** A request that arrives late: [NEW-KAFKA-80](bug-new-kafka-80.md).

**Test.** `CommitUnderWayTest#aCommitDoesNotUndoOneThatItsConsumerHasMadeOnItsNextConnection`, which fails without the fix.

**Cost.** A commit that waits for a topic to be looked up holds up the app's other groups meanwhile, for at most 5 s.
