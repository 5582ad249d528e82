# NEW-SIM-8: a lost position passes unnoticed where the new log is trimmed at its offset

**Open.** Its test is `ReadingAfterALossTest#aLostPositionIsNoticedThoughTheNewLogIsTrimmedAtThatVeryOffset`.

**How it showed.** In about one of 200 seeds of `./tally simulate --losses`. A subscriber resumed from a saved position in a lost batch. The new log had been trimmed to a greater height with the same next offset.
The subscriber missed no offset, so it was told of no gap, and it read on. The recovery guide promises it at least a gap.

**Cause.** A position states no recovery. Its height was above the base, as that of every position since the recovery is, and its batch was trimmed, so nothing was left to compare it with.

**What was weighed.** A gap could be reported for every expired position above a base. That would be a false alarm for each reader of an idle partition whose checkpoints were trimmed, in any exchange that has ever had a recovery.
Or a position could state the recovery of its batch's certificate, and `KeptHead.givesUp` would then decide it. That is the fix to make. It changes the format of saved positions, and was not built for lack of time.

**The simulator** excuses just this case: the first message after a start from a saved position whose batch is below the trim point.
