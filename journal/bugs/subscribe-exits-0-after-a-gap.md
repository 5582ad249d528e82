# `tally subscribe` exited 0 after it had missed messages

**How it showed.** Messages expired between a reader's position and what it read next. The command wrote one line on stderr and exited 0, so a pipeline took its output for complete.

**Cause.** Only `--fail-on-gap` made a gap an error, and that also gives up the messages behind the gap.

**Fix.** The command reads on, and exits 1 at its end. A group saves the position behind the gap, so one gap fails one run. What had expired before a first run with
`--from-beginning` does not count, since that asks for the first message that is still kept. Stopping at once by default was not taken: a group would then never get past its gap unaided.

**Test.** `GroupGoesOnTest#aRunThatMissedMessagesPrintsWhatFollowsThemAndFails`, which failed without the fix.

**Cost.** A run with a group reads its positions once more.
