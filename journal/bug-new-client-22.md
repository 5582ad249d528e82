# NEW-CLIENT-22: a process that reuses a session can be acknowledged by a lost proof

It is open. It is a sibling of [NEW-CLIENT-7](bug-new-client-7.md).

**How it showed.** In a test, written in a second reading of that fix. A recovery had lost a message. A new process was given the old one's ID and session by `withId`, and sent the same bytes under the same number.
A liar answered with the lost proof, and the process returned its receipt. The message was not in the log (P1).

**Cause.** `ProofScreen` lets a slice's own acknowledgement through, because nobody could have committed the slice before it was signed. With a reused session an earlier process has signed the very same header.
Sessions that the library draws are not affected. The gateway takes its sessions from its claim's term, so by reading it is exposed only if the recovery has lost that claim too.

**What was weighed.** Neither way was built.

- Every publisher with a given session could ask a quorum for the last recovery before it believes its first acknowledgement. That is exact, and is left to try. But such a publisher, the gateway among them, could then no longer publish through fewer than f + 1 members.
- It could hold only a proof whose certified time is before its own start. Then P1 would rest on the app's clock.

**Test.** `LostProofsTest#aProcessThatIsGivenTheSameSessionHasTheLostMessageLoggedToo`, marked as expected to fail.
