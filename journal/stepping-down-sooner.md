# Stepping down sooner

**Problem.** Starved, mute and lying members each held some message for over a second. The timelines below are from real nodes on ten crowded cores, at 5,000 messages a second, with a log line at each tick.

| Fault | Timeline, in seconds after it began | Slowest message |
|---|---|---|
| Two members get 35% of their CPU | One has a backlog of 0.1 s at 0.19, and of 0.4 s at 0.54. Its ticks are 0.1 to 0.2 s apart. The two step down at 0.72 and 0.77, and their last subscriber has left at 1.16. | 1.47 s |
| Two equivocate | Both are given up by 0.39. From 1.1 to 1.6 the nodes are hardly strained, and a slice for an honest leader waits 1.25 s for admission. Stuck slices hold the credits, and the first probe is due only after a second. | 1.47 s |
| Two spam | They are ignored at 1.8, and given up at 2.3. They find themselves cut off at 2.8, and most of their clients leave only then. | 1.76 s |

## What was kept

| Change | Why |
|---|---|
| A node's 0.4 s of shortage shrink by twice its excess backlog. | A deep backlog needs no further proof. One collector's pause counts for little, because the backlog is capped by the mean lateness of 16 turns. |
| A node that q peers have missed for 0.3 s steps down until they hear it. | It has lost its partitions by then, and its clients' slices go nowhere. |
| An unfit peer is asked for batches 0.2 s after the others. | It would keep a partition to itself for a second. That was read in the code, and not seen in a trace. |
| Admission's first probe goes after one target delay, and the gaps double up to a second. | It can overtake every stuck slice by then. |

`1c19f6bcf` and `a3c9cb2c8` ran in turn on pinned nodes of an idle machine of 32 cores, at 25,000 messages a second. The cores waited 1 to 2 s for the host in each run.

| The slowest message, ms | Before | After | Before | After |
|---|---|---|---|---|
| Two starved, at 35% | 1,417 | 881 | 1,991 | 954 |
| One starved, at 60% | 889 | 786 | 848 | 958 |
| One mute | 1,073 | 594 | 1,114 | 522 |
| One equivocates | 942 | 725 | 631 | 549 |
| The calm p99 | 41 | 39 | 35 | 29 |

The four were measured together. The logs show the first at work in the first row, where the later node stepped down after 0.44 and 0.64 s instead of 1.09 and 1.82, and the second in the third row.
The last two changes have only the fourth row, whose gain is within the noise. The price is a further step-down for CPU in one of the two runs, during the equivocation.

One pair on ten saturated cores, at 16,000 a second with one member starved, went the other way: 1.7 s before and 3.0 s after. The node stepped down after 1.0 and 1.1 s. In the second run three collections of about 0.2 s of CPU each fell into the failover.

## What lost

| Design | Result |
|---|---|
| [An ignored peer counts as down at once](an-ignored-peer-is-down-at-once.patch) | The spammers were given up 0.8 s sooner, and said that they were cut off 1.5 s sooner. The simulated slowest message fell by about a quarter. On ten crowded cores it took 3.9 s against 3.3 at 7,500 a second, and 3.1 s against 3.1 and 2.3 at 3,000. The flood saturates those cores, and no pinned run was made. |
| [A node that a quorum has left 3 s behind steps down](stepping-down-when-left-behind.patch) | In an overload on separate machines, one starved member called itself current while it was 30 s behind, because all were strained. Two runs with this rule on crowded cores never set it off, so it is unproven. |
| A probe in every target delay | A stall of 5 s let in 24 slices, where `AdmissionControllerTest` allows 10. Hence the doubling. |
| A missed node stays away like a starved one | Its relapses added up to over a minute in `ViewChangeLimitsTest`. So it returns as soon as it is heard. That came after the runs above. |

## The grace for renewals, again

The joint view change had deleted a grace after restarts, and its story with it. That story now runs three ways: with slow new view messages, with slow heights of locks, and with slow new view messages while every partition has a lock.
The third failed, as three of 37 partitions changed their leader. A power cut under load leaves many locks, so the grace had not been needless.

It is back in a narrower form. For 6 s after a restarted node has caught up, it times nobody while work waits for the views of more than f leaders. Liars alone cannot bring that about.

`SlowViewsTest` had also stopped catching a timeout with a ceiling, probably because delayed heights hold up heartbeats, which lengthens the period by itself. A story with a lock, and only slow new view messages, catches it again.
