# Rights and rates under a lying leader

**The problem.** A right that only the home node checks is no right: the home, and the leader, may be the liar.

## Rights

| Judge a slice by | Trouble |
|---|---|
| The voter's latest rules | An honest leader that is a moment behind is outvoted and deposed. A member could do that at will by revoking its own apps. |
| The batch's governance height | A liar names an old one, which voters accept for 10 s. After a restart they accepted any, until the next governance batch. |
| Both that height, and the one that the voter has held for 3 s or found on its disk | Chosen. |

Shortening the 10 s for all batches would have put every message at risk whenever a topic is created under overload. The second check touches only
batches that hold a forbidden slice.

`simulate --politics` changes rights during the storm, and its liars smuggle genuine slices under the oldest height that they can. In 400 seeds they did so
85 times, 1,689 motions were enacted, and 173 slices were logged in the moments while their right was ending. With the check taken out, seed 13 fails. With only the
second height taken out, seed 58 does.

The first run failed 11 seeds on NOTHING_IS_DROPPED_EARLY. The check was wrong: it judged a trim point anew at each checkpoint, under a retention that had since been
lengthened. It now judges each record at the checkpoint that drops it.

## Rates

A bucket at the door is the usual place, but a member owns its door, and its apps may use all seven. Counting in the chain would be exact, but a chain is one
partition of thousands. Every replica already sees all that its group logs, so each keeps the whole account itself, with no message added.

Their accounts differ a little, and a leader that drops what a follower still times is deposed. Hence the ladder of 1, 2, 3 and 6 seconds in
[tuning.md](../docs/reference/tuning.md#rates). In `RateQuotasTest` a member floods at ten times its rate for 40 s, through honest homes, a lying home and a lying leader.
Without the voters' check, the lying leader logs 401 seconds' worth; the test allows 80.

**Cost.** In two profiled runs the accounts took 0.04 and 0.06 of the seven replica threads' 1.5 cores, half of it for the voters' look at each slice.
That look is now skipped while no debt is deep. Rights did not show in those profiles, where nothing was restricted.
