# NEW-CLIENT-55: after a loss, a reader that had saved `Start.earliest()` skipped new messages in silence

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-CLIENT-52](bug-new-client-52.md). Offsets 0 to 5 had expired when the reader saved its start. A recovery lost offsets 3 to 5, and new messages took them. The reader resumed at 6, with no gap and no error.

**Cause.** That start was saved as a bare offset, which pins no history. So was the time 0.

**Fix.** It is saved as the position of the trim point, like the other landmarks, so such a loss gives `DIVERGED`. The time 0 is saved as a time.

**Tests.** `SavedPositionsTest#theOldestMessageIsNotSavedAsABareOffset` checks what is saved, and `SavedTimeTest#theTrimPointAsAStartShowsALossAndNothingElse` what a reader makes of it.
Both cases of the first fail without the fix. The second does not use `SavedPositions`, so it does not test the fix.

**Cost.** The bookmark holds a chain head.
