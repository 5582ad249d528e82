# NEW-CLIENT-32: a message that had failed with `SEQUENCE_GAP` was logged after all

**How it showed.** A tester of the clients found it on real processes, with no fault and no liar. A new process of a named ID skipped a number, and was told `SEQUENCE_GAP`. The old process then used that number.
Honest members had kept the refused slice, and logged it.

**Cause.** The failure rested on a quorum's refusals of a signed slice. The publisher raised its session, which bars that slice only if the gap is filled by this process or a later one. It is a sibling of [KN-4](bug-kn-4.md).

**Fix.** Before a publisher signs a number beyond all that it knows to be logged, it asks a quorum how far its ID has come. If that shows a gap, the message fails with `SEQUENCE_GAP` and has never left the client.

In two cases it is sent all the same: if no quorum answers, so that the right number still gets through, and if the log holds nothing of the ID or the ID may have expired. An ID that has ended may have logged that very message, and only the members' answers to the slice bring that out.
If a quorum then refuses it as a gap, the failure is `OUTCOME_UNKNOWN`, for which `isDueTo(SEQUENCE_GAP)` is true. The gateway answers that as a timeout.

**Tests.** `SkippedNumberTest`, whose first two failed before the fix. Two tests in `PublishingTest` need a skipping slice to be sent, so they now skip under a fresh ID.

**Cost.** A restarted process that sends a number without having called `nextSequence` takes one more round trip to all members in each partition, or 2 s without a quorum.
