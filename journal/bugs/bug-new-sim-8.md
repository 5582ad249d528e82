# NEW-SIM-8: a lost position passed unnoticed where the new log was trimmed at its offset

**How it showed.** In about one of 200 seeds of `./tally simulate --losses`. A subscriber resumed from a saved position in a lost batch. The new log had been trimmed to a greater height with the same next offset.
The subscriber missed no offset, so it was told of no gap, and it read on.

**Cause.** A position stated no recovery. Its height was above the base, as that of every position since the recovery is, and its batch was trimmed, so nothing was left to compare it with.

**Fix.** A position states the view of a certificate that covers its batch, and so its recovery. When a cursor jumps to a trim point in the log of a later recovery, `KeptHead` judges the place that it left.
A lost one gives `DIVERGED`, also where it used to give only a gap. One that may be a rival below the base gives `DIVERGED` unless a gap is reported.
A batch that a recovery has inherited is dated by its base, since otherwise a further recovery that passed over that one would raise a false alarm.

**Sibling.** A running subscriber could make the same jump before it had heard of the recovery. The checkpoint's certificate proves the recovery, so it now asks the members what was kept before it reads on.
If too few answer it reads on with the mark, and stops once they do.

**Tests.** `ReadingAfterALossTest#aLostPositionIsNoticedThoughTheNewLogIsTrimmedAtThatVeryOffset` and `TrimmedPositionAfterALossTest`. The simulator no longer excuses the case.

**Cost.** Positions and native bookmarks are 8 bytes longer, and both have a new format number. Kafka's commits are as long as before.
A kept position can be taken for lost if it is trimmed and its certificate was lost, in two rare cases: its subscriber had not heard what an earlier recovery kept, or only checkpoints lie between it and the base.
