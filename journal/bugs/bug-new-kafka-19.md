# NEW-KAFKA-19: a gateway that outlived a recovery with a loss went on from what was lost

**How it showed.** A developer of the gateway found it while attacking the fix of [NEW-KAFKA-16](bug-new-kafka-16.md), on real processes whose members all went back to their backups.

- With its claim kept, the gateway gave a group an offset whose commit was lost. A consumer that resumed there would skip the record that had taken a lost one's place.
- A new producer got an ID whose last slices were lost, and so numbers that skipped some. It got only `OUT_OF_ORDER_SEQUENCE_NUMBER`, and renumbering could not help it before that ID expired.
- A frozen gateway whose last writes of the claim were lost woke after a successor had made as many. It counted the writes, found nothing new, and served the app beside that successor.

No record was doubled or misplaced. A run's numbers are its own, so after a loss they can only leave a gap.

**Cause.** The gateway kept the tables of offsets, the next number of each ID and the count of the claim's writes in memory, and took the log for at least that long.

**Fix.** A read of offsets asks a quorum whether the table's last write is still there. An ID is passed on only if the log has reached its last run's end, and otherwise the run takes another.
After any time without a look at its claim the gateway reads the value and compares it, and it stops as soon as a quorum shows less than it wrote.

**Tests.** `GatewayAfterALossTest#ifItsClaimIsKeptItGoesOnFromWhatTheLogHolds` and `#itAlsoStopsIfASuccessorHasMadeUpForTheLostWrites`. Both fail without the fix.

**Cost.** A read of offsets asks one more question, beside the one that it asked before. A run that takes over an ID which has been held for over 2 s waits for one more round trip.
