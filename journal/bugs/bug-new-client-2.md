# NEW-CLIENT-2: a publisher dropped a message if group 0 came back later than the topic's group

**How it showed.** An outage outlasted the publisher's ID. The topic's group came back five minutes before group 0. The message under way failed with `OUTCOME_UNKNOWN` and was not logged, and the next one was. It is a sibling of [KN-5](bug-kn-5.md).

**Cause.** The proof of absence counts only beside the governance log, which the client reads from group 0. A reading that timed out counted towards the two minutes after which `ExpiryResolver` takes the proof to be trimmed.
The simulator hid it, because its apps give a request an hour.

**Fix.** A reading that fails starts the two minutes again.

**Test.** `OutageLongerThanAnIdTest#norDoesItGiveUpWhileGroupZeroComesBackLater`, with the library's default timeout.

**Cost.** That publisher's messages to that partition wait until a member of group 0 answers.
