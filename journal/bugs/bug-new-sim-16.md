# NEW-SIM-16: with three groups of ten, a healthy run can use up the simulator's events

It was an error of the simulator, which it found in itself. No fault of the nodes was seen.

**How it showed.** On 0a2f7f10, three of 400 seeds with `--groups 3 --rosters --amnesia` broke `NO_CRASH` with "The run has got out of hand": 13200065, 13200174 and 13200337. All three have ten members, and so 30 nodes.

**Cause.** `World` ended a run after 5 million events, however many nodes it had. Only the first seed was traced. Its storm lasts 86 s, and its trace grows at a steady 10,000 to 26,000 lines a second from the start until the limit at 105 s. So nothing runs away.

All three seeds passed every check in a copy of the simulator whose limit was ten times as high.

**Fix.** A run of more than 20 nodes gets 250,000 events for each, which is what a run of 20 has. Smaller runs keep their limit, since it is what catches a flood of messages.

**Test.** `EventLimitTest` shows that a flood ends a run at these limits. The three seeds are no test of it, since the fix of [NEW-SIM-15](bug-new-sim-15.md) changed their course, and none of them reaches the old limit now.
Two pass, and 13200065 shows [NEW-PROGRESS-15](bug-new-progress-15.md).

Someone else checked this change. On 0a2f7f10 the two seeds that had not been traced pass with 6.3 and 5.6 million events, at a steady rate.

**Cost.** A flood among 30 nodes is caught half as late again.

**It has come back, and is open.** The limit grows with the nodes, but not with a run's length. `./tally simulate 8810033 --mixed` has 30 nodes, and reaches the limit at 216 s on fad5a300a, and at 208 s with unchecked COMMITs.
The second trace grows by a steady 10,000 to 14,000 lines a second, and that run passed every check in a copy whose limit was ten times as high. The limit has not been changed.
To scale it by time would catch a flood later in long runs.
