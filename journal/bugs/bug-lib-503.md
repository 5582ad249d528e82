# LIB-503: after a rolling restart the new reader was fenced for good

**Who found it.** A model that tested the fixes of saved positions and had not written them.

**How it showed.** In 4 of 4 restarts of a reader that saves without waiting. The fix of [LIB-209](bug-lib-209.md) caused this, and no release had it.

**Cause.** The older process was fenced only once. Its next save took the positions back, and moved them under the newer one.

**Fix.** A lone reader that has resumed stays fenced until it resumes again.

**Tests.** `SavedPositionsTest#aReplacedReaderDoesNotTakeThePositionsBackByTryingAgain`.

**Cost.** Two lone readers can no longer take turns under one name, even in different topics.
