# CORE-408: `tally publish` failed at its agreed rate, and left holes

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** An app that was held to 200 KiB a second published 12 MB. After 30 s the command exited 1, with thousands of lines missing below the last that was logged.

**Cause.** Each line's timeout ran while it waited behind the command's own earlier lines.

**Fix.** With `Publisher.timeOutInTurn`, it runs only once all earlier lines are acknowledged.

**Tests.** `PublishAtItsRateTest`.

**Cost.** None.
