# NEW-CLIENT-90: a subscriber refused for ever the batches that a later recovery had brought back

**How it showed.** Seed 19100047 with `--losses --politics` broke `PROGRESS`. A subscriber knew that recovery 1 had given up the first batch of a partition. A later recovery brought that batch back.
The subscriber then left each honest member as stale for serving it, and never asked about the later recovery, although those members named it (promise 5). It delivered nothing wrong.

**Cause.** Every two to three seconds the subscriber looked whether an open connection named a later recovery. But it closed the connection to an honest member within milliseconds, at that batch, and spent the time between with a member that was catching up.
So no look found one. Further into a partition the search for a fork hid the bug, because it connects to every member.

**Fix.** The subscriber remembers until its next look the latest recovery that a member it has heard from has named. That bare word only makes it ask a quorum, as before.

**Siblings.** A trim point that is refused for the same reason comes the same way, and is covered. The reader of the governance log asks what was kept as soon as its member names a later recovery.

**Test.** `UndoneRecoveryTest#aSubscriberThatKnowsOnlyTheFirstReadsWhatTheSecondBringsBack`, which fails without the fix.

**Cost.** None. A liar can still cause at most one round of pings for each look.
