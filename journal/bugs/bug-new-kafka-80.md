# NEW-KAFKA-80: a confirmed commit was undone by an earlier one that arrived late

**Who found it.** A model that tested the clients on real processes. It is what was left of [NEW-KAFKA-21](bug-new-kafka-21.md), and Kafka's own broker [does the same](../kafkajs-without-guesses.md).

**How it showed.** A proxy closed a Java consumer's connection at its commit of 10, and passed that request on 2 s later. The consumer had meanwhile committed 10 and 20 on a new connection. The group then went on at 10, so records were processed twice.

**Cause.** Requests took effect in the order of their arrival.

**Fix.** Connections are numbered at their first request. `CommitOrder` keeps the one on which each consumer has last committed each partition. A commit on an older one is not stored, and that connection is closed, so a client that still uses it comes again on a new one.

- A consumer that has not joined goes by its client ID. The first try at that [dropped a commit of another process with the same default ID](bug-new-kafka-82.md). Now an older connection may go on from an offset that it has been told since, as one that takes a partition over does.
- kafkajs sends a commit without waiting for any answer, so a connection that is held up as a whole looks like the newest. Such a commit is refused once, if it would change the offset. Only a client that is still there sends it again.

To take every higher offset was not chosen, since a late one would undo a seek backwards.

**Tests.** `CommitUnderWayTest#norDoesOneThatArrivesAfterThat`, `#aLateCommitFromOutsideTheGroupDoesNotUndoAConfirmedOne` and `#norDoesOneThatIsTheFirstToArriveOnItsConnection`, which fail without the fix, and `CommitOrderTest`.

**Cost.** About 5 MiB for each app, for the last 32,768 pairs of a consumer and a partition. A twin that takes over by a seek needs a second try for its first commit, and so does a client without a name whose connection begins with a commit.
