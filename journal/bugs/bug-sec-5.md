# SEC-5: a Fetch that waited in the queue outlived the right to read

**How it showed.** An app asked for ranges and stopped reading its socket. After it was taken off the topic's list, or revoked, it read on and got messages that had been published since.

**Cause.** The right was checked when the question arrived. The disk is read only once the socket has room, so the client chose the moment.

**Fix.** `QueryHandler` checks the right again when the answer is ready to be sent.

**Siblings.** The same goes for every other question that reads the log: heads, checkpoints, offsets, times and others' sequence numbers. Subscriptions already ended with the right.

**Test.** `ReadsThatOutliveTheRightTest`.

**Cost.** None.

**Second reading.** By reading, a change of standing starts the question again, so the second check cannot be dodged that way, and a subscription ends when the rights change. Nothing was found.

The second reproducer, `StalledReaderTest`, passed on real nodes with this fix, and is not kept.
