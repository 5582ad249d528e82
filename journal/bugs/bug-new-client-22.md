# NEW-CLIENT-22: a process that reused a session could be acknowledged by a lost proof

It is a sibling of [NEW-CLIENT-7](bug-new-client-7.md).

**How it showed.** In a test, written by a developer in a second reading of that fix. A recovery had lost a message. A new process was given the old one's ID and session by `withId`, and sent the same bytes under the same number.
A liar answered with the lost proof, and the process returned its receipt. The message was not in the log (P1). If the lost message had been trimmed, the answer was a false `RECEIPT_EXPIRED`.

**Cause.** `ProofScreen` lets a slice's own acknowledgement through, because nobody could have committed the slice before it was signed. It knew a slice by its header, and with a reused session an earlier process has signed the very same one.

**Fix.** A proof is a slice's own acknowledgement only if it also holds this process's signature, which the batch's hash covers. Signatures are deterministic, so a publisher whose session is given adds a random leaf to each request that it signs.
Any other proof of that header is screened. So is a trim point under a given session, since it holds nothing fresh. The gateway's publishers are of this kind, so they are covered too, also when a recovery has lost a claim and its term is used again.

**What else was weighed.** To ask a quorum before the first acknowledgement would have stopped such a publisher, the gateway among them, from publishing through one member. To judge a proof by its certified time would have made P1 rest on the app's clock.

**Tests.** `LostProofsTest#aProcessThatIsGivenTheSameSessionHasTheLostMessageLoggedToo` and `alsoIfBothWereGivenItAndTheFirstAcknowledgementWasTrue`, with and without trimming, failed before the fix.
`aProcessThatIsGivenItsSessionStillPublishesThroughOneMember` and `andIsGivenTheReceiptOfWhatItsTwinHasLogged` are their controls.

**Cost.** A slice under a given session is up to 32 bytes longer. No format changed. Such a publisher needs a quorum to believe what its twin has logged, or that its own slice was trimmed before the acknowledgement came.
A session that the library draws gets no such leaf. It rests, as P4 does, on two processes not drawing the same one.
