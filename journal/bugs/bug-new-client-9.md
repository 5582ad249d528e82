# NEW-CLIENT-9: messages to a topic that a recovery had lost were never answered

**How it showed.** A client had found a topic before a recovery lost its creation, or was shown it afterwards by a liar ([NEW-CLIENT-3](bug-new-client-3.md)). Its messages were sent again for ever, and it would never have found a new topic of that name.

**Cause.** "Unknown partition" was always taken to mean that the member had yet to apply a new topic, and a client kept every topic that it had used.

**Fix.** If that refusal comes from a member that names a recovery, the client reads the governance log and has a quorum confirm its end. If the partition is not there, the messages fail with `NO_SUCH_TOPIC`, and the name is looked up again for the next.

**Test.** `LostGovernanceFromAnotherMemberTest#aMessageToTheLostTopicFailsAndTheNameIsLookedUpAgain` and `twoLiarsCannotPassAKeptTopicOffAsLost`. No test creates the name again.

**Cost.** After a recovery, a member that refuses a brand-new topic's slice makes the client read the governance log.

**Second reading.** By reading only: a message fails only once a quorum has confirmed the log's end, and messages that wait for the name keep their order. Nothing was found.
