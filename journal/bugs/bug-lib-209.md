# LIB-209: a lone reader's first save was never fenced

**Who found it.** A model that tested the library and had not written it.

**How it showed.** A reader resumed and stalled. Its replacement saved 500. The first then saved 100, and the replacement was fenced.

**Cause.** `resume` only read, and the first save took the positions over from whoever had them.

**Fix.** `resume` takes them over itself, and `SaveFence` keeps the earlier reader from undoing a save even if it tries again. See [one way to resume](../one-way-to-resume.md).

**What was weighed.** Comparing the writer at the first save with the one at `resume` needs no write. But an older process that still saves would then fence its replacement.

**Tests.** `SavedPositionsTest#ofTwoReadersThatHaveOnlyResumedTheLaterOnePrevails`.

**Cost.** Every `resume` writes once, and so takes a publisher ID also for a group that has only Kafka commits.
