# NEW-CORE-38: a following group that comes back logs a message of an app that was revoked meanwhile (open)

**How it showed.** The tester who found [NEW-CORE-37](bug-new-core-37.md) saw it in the same runs. A message was logged about 25 s after its app had been revoked, by a group that had been paused or down since before that.

**Cause.** The same: the group goes on at once under the decisions that it has.

**What was weighed.** Homes and leaders could hold slices back until the parent group has answered, for a second or two at most, since topics must work while group 0 is down. That would mend a pause, and not a parent that is down. It was not built.
The wait for trims has such a limit too, of ten minutes. After that a lengthened retention can still be missed.

**Test.** `MissedDecisionsTest#itLogsNothingOfAnAppThatHasBeenRevoked`, marked as expected to fail.
