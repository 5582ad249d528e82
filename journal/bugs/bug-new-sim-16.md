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

## It came back

The limit grew with the nodes, but not with a run's length. Two mixed seeds reached it:

| Seed | Nodes | Reached at | What its trace shows |
|---|---|---|---|
| 8810033, on fad5a300a | 30 | 216 s, and 208 s with unchecked COMMITs | A steady 10,000 to 14,000 lines a second. It passed with a limit ten times as high. |
| 9300039, on 1c19f6bcf | 14 | 359 s | A steady 4,200 to 5,500 lines a second after the storm. Progress had resumed at 158 s. It passes there with the second fix. |

The guess about the second was wrong: `CheckpointSchedule` does not ask for a trim proof without end, and the seed has no recovery for it to ask after.
Two eager liars kept publishing and lying while the run waited for one topic after another to expire, which takes 110 s longer with clocks apart.

**Second fix.** A random run now has a budget for each minute: 25,000 events times the square of its members, times its groups. Stories keep 5 million in all.

| Members | Budget of a minute, with one group | Busiest minute of the median seed | Of the busiest of 755 seeds |
|---|---|---|---|
| 4 | 400,000 | 14% of that | 47% |
| 7 | 1,225,000 | 15% | 53% |
| 10 | 2,500,000 | 14% | 38% |

No minute may have more events than a whole run had before. For 89% of those seeds, all their minutes together allow no more than the old limit did. The others are long or large.
In those, a loop too slow to use up a minute's budget now goes unseen, where the old limit could not tell it from health. `EventLimitTest` shows both halves of the rule.
