# KN-10: a subscriber with a position on a lost branch waited in silence

**How it showed.** A reader was stopped during a recovery that lost what it had read. Started from its saved position, it got neither a message nor an error until the new log had grown past that position.

**Cause.** A position was checked only against the batch at its height, and the new log had none.

**Fix.** If a subscriber has not been shown that batch after about 2 s, and it lies beyond what the last recovery kept, `RecoveryCheck` asks a quorum where the log ends. The batch was certified before
that question, so an end below it shows that it is lost, and the partition stops with `DIVERGED`. Answers that are possibly stale do not count. One member may merely lag, so a client that may use only that one needs a proof:
a batch of the new log that is below the position and dated after it, since times never fall. So it stops as soon as a message would pass it by.

**Test.** `PositionOnALostBranchTest`.

**Cost.** One quorum query for each such partition, and only after a recovery.

**Second reading.** `PositionOnALostBranchTest#aPositionOnTheNewLogIsNotTakenForLostWhileMembersLag` tries for a false `DIVERGED`, with every member lacking the batch and only its honest attesters marking their answers. There is none.
The case of a client with one member was added then, with its own test.
