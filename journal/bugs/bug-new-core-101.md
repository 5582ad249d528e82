# NEW-CORE-101: a lying leader and a leap of the clocks cut a brief retention short

It is what [ageing in strides](../ageing-in-strides.md) left. The threat model named it, but it had no test and was not among the known issues. It dropped acknowledged messages before their retention has passed, against P1.

**How it shows.** A topic keeps 60 s. Its leader dates each batch two seconds further ahead, until it is 28 s ahead, and then all clocks leap by as much. The first message is trimmed after 44 s.
Without the leap it stays for 112 s.

**Cause.** `Ageing` discounts only the longest step between two batches. Voters must accept a time that is 30 s off, so the leader can spread a leap over steps that look usual. From a retention of 8 minutes on, a further minute of spare time covers that.

**Options.** The chain of that story is also the chain of an honest leader at half the pace. So no function of the chain can tell them apart: either every brief retention pays the minute, or voters use what they know themselves. Only the last option was built.

| Option | Outcome |
|---|---|
| Add the minute to every retention. | It makes one of 20 s about four times as long, on every disk and at all times. |
| Refuse a checkpoint that is dated more than the slack ahead, and count gaps in place of steps. | An honest leader with a fast clock looks the same, and would be replaced. Counting gaps had already failed `ClocksSecondsApartTest`. |
| A voter holds out only if it has seen both stray dates and a leap. | It would cost nothing after a plain restart. But each voter would have to store what it saw, and a lost disk would forget it. |
| A voter refuses all trims for a while after a leap. | Checkpoints and records share a chain, so the refusal would hold up publishing (P8). |
| A checkpoint may add the minute, and a voter demands that for one retention after its start or a leap of its clock. | Chosen. Nothing new is stored. Heartbeats tell the leader, so it proposes what every voter takes. |

**Why it is safe.** [protocol.md](../../docs/reference/protocol.md#retention) has the rule. A wary trim has the minute, like that of a longer retention. For any other trim, one honest node has prepared both it and the mark, and has been steady for the retention.
If it prepared the mark before that time, the retention has passed. If it did so within that time, it has judged both dates by a clock that did not leap. A lock from before a leap holds a trim that was already due.

**What it costs.** Nothing changes for a retention of 8 minutes or more, or while all nodes run steadily. After any node's restart or leap, a briefer one keeps up to twice as much, and at most a minute's more, for one retention.
Meanwhile a partition with an expired mark makes a checkpoint in every interval. A liar can claim a leap for ever, which costs what the first option always would. A leader that proposes a trim just before it hears of a leap loses that node's vote on it, and its view if it needed the vote.
The fix adds about 100 lines to the code that safety rests on. To make room, the judging of who should lead has moved out of it, from `Peers` to `LeaderFitness`.

**Two tests' premise moved.** `MissedDecisionsTest` and `UncertifiedDecisionTest` restart a whole group once its records have expired, and their controls demand a trim within 10 s. Those failed, and the other cases would have passed without the guards that they test.
Their outages are now a minute longer, so that the records have again expired. Their limits are unchanged.

**A story that did not show it.** With a retention of 120 s and the same leap, the message was kept long enough. The spare time and the wait for the message's first checkpoint probably covered the 28 s.

**Tests.** `WrongClocksTrimNothingEarlyTest#aLeapThatALyingLeaderHasSpreadOverEarlierBatches` is the story above. In `WaryTrimsTest` the leader also ignores the leap, the voters restart, a leader needs a restarted node's vote, and a member always claims a leap.
It catches the planted bugs `voter-never-wary` and `leader-wary-of-itself-alone`.
