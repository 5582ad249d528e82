# NEW-CLIENT-1: `SavedPositions.resume` undid a save that a handler had made

**How it showed.** A handler saved its position after the first message, and the save was confirmed. `load()` then gave offset 0, so the next run would have handled the message again.

**Cause.** The fix for [OPS-3](bug-ops-3.md) saves the start of each partition that has no bookmark. The handler gets messages as soon as the start is fixed, while `resume` is still looking up that start's offset, so the start was the later save.

**Fix.** A start counts only where the register holds no bookmark when it is written, and no other save is waiting.

**Test.** `SavedPositionsTest#theStartThatResumeSavesDoesNotUndoASave`, on real nodes. The case from `earliest()` failed before the fix. The case from an offset is a control.

**Cost.** None.
