# CORE-204: a new limit by size frees nothing of a recent load

**This is open. Found by** a model that tested consensus and governance and had not written them.

**How it shows.** A topic without a limit took 57 MiB within a minute, and was then limited to 2 MiB. It kept all.

**Cause.** A log is trimmed only to a mark, and without a limit by size those are a minute or 256 MiB apart.

**What was tried.** From level 3, a checkpoint was also due after 1 MiB of records, or 1 KiB for each row if that was more. The marked test then passed.
But every busy partition gets more checkpoints, and two cases of `RateQuotasTest` that count heights failed. The other fault tests and the cost in processor time were not checked, so it was left out.

**Test.** `LogSummaryTest.aNewSizeLimitAlsoFreesWhatWasLoggedJustBeforeIt` is marked as a known bug.
