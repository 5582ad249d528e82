# NEW-CLIENT-52: after a loss, a reader that had saved a time skipped new messages in silence

**How it showed.** A tester of the clients found it on real processes, with two groups. A reader saved the present time as its start, when the log ended at offset 6. A recovery lost offsets 3 to 5, and new messages took them. The reader resumed at 6, with no gap and no error.

**Cause.** Since [NEW-CLIENT-44](bug-new-client-44.md), a saved time also wanted nothing below the offset that it had then. That offset pins no history.

**Fix.** The time alone chooses the messages. The offset only narrows a gap, and only if the checkpoint that proves the gap is from before any recovery.

**Tests.** `SavedTimeTest#messagesThatTakeLostOffsetsAreDelivered` and `#orLieInTheGapOnceTheyHaveExpired`, which fail without the fix.

The tester's script was run again on real processes, and passes.

**Cost.** In a group that has been recovered, such a reader's gap can begin earlier than what it missed, as it does for a time that was not saved.
