# NEW-CLIENT-8: a publisher whose acknowledged messages a recovery had lost hung without a word

**How it showed.** On real processes, three publishers kept running through a recovery that gave up some of their messages. In the 70 s that followed, with all members well, none of their 5,398 later futures completed or failed.

**Cause.** Their next slices skipped numbers. That refusal ended only a slice whose number the app had chosen, and any other was sent again for ever.

**Fix.** The refusal counts if the log was proven to reach the slice's number, and the member names a later recovery than that proof's. Once a quorum has so refused it, the slices that are out fail with `OUTCOME_UNKNOWN`, whose text names the loss.
They are not renumbered, because a liar could have the lost ones logged again and these after them. Later messages go on from what was kept, as a new process's would, under a higher session that fences the old slices.

**Test.** `LostProofsTest#aPublisherThatIsAheadOfTheLogIsToldSoAndGoesOn`, with and without two liars, and `fourMembersCannotFeignALoss`.

**Cost.** None without a recovery.

**Second reading.** A publisher that asked for `nextSequence` instead of sending was still told the lost number. A test showed that, and it is fixed: [NEW-CLIENT-20](bug-new-client-20.md).
