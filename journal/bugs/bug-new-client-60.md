# NEW-CLIENT-60: after a loss, late refusals failed a resend that the log was about to take

**How it showed.** A tester saw it once on real processes, while attacking the fix of [NEW-CLIENT-50](bug-new-client-50.md), from which it comes. The first of 3,000 resends failed with `OUTCOME_UNKNOWN`, and the others with `SEQUENCE_GAP`.
The tester found the likely cause by reading, and scripted members then showed it. No answer was false: a slice that members refuse fails with `OUTCOME_UNKNOWN`, and those behind it had only been signed so that no log can take them.

**Cause.** A resend is cut again once the loss is known. A refusal names only a sequence number, so late refusals of the first slice counted against the new one, and a quorum of them ended it.

**Fix.** From then until the next acknowledgement, refusals are not taken to show a further loss. Only a quorum's proofs of the ID's last slice are, and the sender already asks for those while a slice stays unanswered.
The answer that lets the resend be cut again is now also kept, so that its slice does not count as one that may skip numbers.

**What remains.** If no quorum answers that question, or the ID may have expired and it is not asked, the slice can still count as such a one. Late refusals then end it with `OUTCOME_UNKNOWN`, which is true.

**Tests.** All five cases of `ResendsAfterALossTest#lateRefusalsOfTheFirstSliceDoNotEndTheOneThatWasCutAgain` fail without the fix. `#aSecondLossStillEndsTheOneThatWasCutAgain` guards what it could have broken.
In one more run of the tester's script, both long streams were logged whole. They had mostly been so before, too.

**Cost.** A second loss before that acknowledgement is found some seconds later. Nothing changes for a publisher that has no resend out when it finds a loss.
