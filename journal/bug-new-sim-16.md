# NEW-SIM-16: with three groups of ten, a healthy run can use up the simulator's events

It is a limit of the simulator, and is still there. No fault of the nodes was seen.

**How it showed.** On 0a2f7f10, three of 400 seeds with `--groups 3 --rosters --amnesia` broke `NO_CRASH` with "The run has got out of hand": 13200065, 13200174 and 13200337. All three have ten members, and so 30 nodes.

**Cause.** `World` ends a run after 5 million events, however many nodes it has. Only the first seed was traced. Its storm lasts 86 s, and its trace grows at a steady 10,000 to 26,000 lines a second from the start until the limit at 105 s. So nothing runs away.

**What was tried.** All three seeds pass every check in a copy of the simulator whose limit is ten times as high. The limit itself was not changed, since it is also what catches a flood of messages. It should grow with the number of nodes.

**Test.** None. Those seeds still fail.
