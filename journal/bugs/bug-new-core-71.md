# NEW-CORE-71: a wiped node voted for the messages of an app whose revocation it had attested

**How it showed.** A tester of the core saw it by reading, as a sibling of [NEW-CORE-70](bug-new-core-70.md). It was then shown in memory. Five members of seven attest a revocation. Two of them lie, one loses its disk, and the batches of the other two do not get through.
The wiped node rejoins a topic's partition but not the governance log, and completes a quorum with the liars and the two members that were down. The revoked app's message is logged.

**Cause.** A node with amnesia in the governance log insisted on no governance height, as if it were one of the f faulty. But a loss of a disk that is noticed does not count towards f.

**Fix.** A node of group 0 prepares no new batch of slices until it has rejoined the governance log (`OwedDecisions.mayBeForgotten`). By then it has certified all that it could have attested, and it insists on that height with no grace.
It still takes its clients' slices and passes them on.

**Why it wedges nothing.** Rejoining takes a quorum of others that remember their votes, and those can order the topics by themselves. It needs no vote in a topic.

**Test.** `ForgottenRevocationTest#aWipedNodeVotesForNoRecordsUntilItHasRejoinedTheGovernanceLog` fails without the fix.

**Cost.** A wiped node is of no help to a topic until it has rejoined the governance log. It asks for that partition first, but may rejoin others sooner. In one of a tester's eight wipes it had rejoined 120 of 606, and seemingly not that one, when a second node of the four was killed. Publishes then waited until that node was back.
