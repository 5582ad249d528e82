# NEW-CORE-50: after a power cut, group 0 trimmed under a retention that had been lengthened

**How it showed.** The seventh reading of the core found it, in a test written for a sibling of [NEW-CORE-37](bug-new-core-37.md). The power failed everywhere just after the last approval of a longer retention had been certified, before any node had synced the certificate.
When the nodes came back, the topic's messages had passed the old retention, and were trimmed for good. It takes no liar, but the power must fail within one sync.

**Cause.** The commits survive, and a view change certifies the decision again. But the overdue checkpoint did not wait for that, and voters insist on a new decision only after a grace of 3 s.

**Fix.** A node of group 0 that has owed a certificate in the governance log since its start, or for over 2 s, holds checkpoints back as a following node does (`OwedDecisions`). That ends 3 s after the certificate has come.
A quorum has attested each decision, so any quorum has an honest member that has it or owes it. The governance log's own checkpoints trim nothing, and do not wait.

**Test.** `UncertifiedDecisionTest`, which failed before, and its control. The voters' part has no test of its own, and neither has a pause.

**Cost.** In group 0, a node's checkpoints wait while it cannot tell what it has attested in the governance log, as after a start or the loss of its disk. They wait 3 s more if that log has grown meanwhile.
