# OPS-3: `tally subscribe --group` skipped messages, and exited 0

**How it showed.** A group that began at the end, or with `--since`, never printed what was published to a quiet partition between two runs.

**Cause.** Only partitions that had printed something were saved. The next run started the others at the new end.

**Fix.** `SavedPositions.resume` saves the start of every partition that has no bookmark before it completes, so apps are mended as well as the
command. An end or a checkpoint is saved as the position that the subscriber fixed, and any other start as its offset.

**Siblings.** A first run that prints nothing, and a first run `--from-beginning` followed by one without. A group's name of 70,000 characters is
refused in words.
Positions expire 30 days after their last save, so the command saves them again at each start, and daily while it runs.

**Test.** `GroupGoesOnTest`, on real nodes.

**Cost.** A group's first `resume` makes one write, so it needs a quorum and fences another reader of that name. After `--since` with a time in the
future, the next run may print messages from before that time.

**Second reading.** The saved start could undo a handler's confirmed save: [NEW-CLIENT-1](bug-new-client-1.md).
