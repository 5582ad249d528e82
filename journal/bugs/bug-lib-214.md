# LIB-214: a running group's positions expired

**Who found it.** A model that tested the library and had not written it.

**How it showed.** A subscriber of a quiet topic ran on after a job of its group had saved and ended. Its positions expired.

**Cause.** A renewal was a takeover. To spare a later reader, a process that had been overtaken never renewed again.

**Fix.** A process that has been overtaken reads the table when a renewal is due, and writes it in the name of its last writer. That writer is fenced only by another name.

**Tests.** `LastingPositionsTest#theyAlsoLastAfterTheGroupsJobOnAnotherTopicHasEnded`.

**Cost.** Such a renewal fences a lone reader of level 2 that has the same name and has not written for a day.
