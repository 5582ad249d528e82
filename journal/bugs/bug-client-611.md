# CLIENT-611: after the members' clocks stepped back, a dead predecessor fenced the only process

**Found by** a model that read the fix of [LIB-206](bug-lib-206.md) and had not written it. It was then shown with scripted members, and not on real processes. A part is open.

**How it showed.** A named publisher was restarted just after all clocks had stepped back by 20 s. It took over in one partition. Half a minute later its first message to another failed with `FENCED`.

**Cause.** The predecessor's start was dated after the new one's. `Seniority` disbelieved that date only while it lay in the future.

**Fix.** A start that was once seen before its own date stays disbelieved.

**What is left.** A process that meets its predecessor's session only after the clocks have caught up sees just what an older process sees of a true successor. Only a look at the log at its start would tell them apart, and it does not know its partitions then. It takes a step, on most members, that is longer than the time between the two starts. The publisher stops aloud, and nothing is lost or doubled.

Two of 3,200 mixed seeds on 60a959a25 showed such a stop, and both fail on 4b8dffdf1 too. In 58000379 the members' clocks had jumped, and a dead predecessor's start was dated 1.4 s after the live one's.
In 58000165 no clock stepped, but the clocks were apart. The predecessor's start was dated 1.4 s after the latest date that the live one's quorum allowed for its own.

Seed 7100046 of 500 on 784482790 is another. Three of its four members had their clocks moved around the restart.

So is `1 --clocks-apart --rosters` on 0433b73d7. The second process first heard a quorum 10 s after its start, when two of those three clocks had fallen 4 and 12 s behind.

**An attempt that failed.** A process that had never been acknowledged yielded to nobody. The marked test passed, and [LIB-206](bug-lib-206.md) and [CORE-1401](bug-core-1401.md) came back: a replaced process was logged after its successor, which is worse than a stop.

**Why no fact replaces the clocks.** The plan was to order starts by a record in the member's brief registers. It was designed and not built, since every rule without clocks fails in a more ordinary case.
Take a process that is cut off from its start, and later finds another's session in the log. In one history that is a dead predecessor's, and the clocks have stepped back. In the other, a supervisor has started a successor meanwhile, and all clocks are right.
The process and the members see the same in both. A rule that never stops the only process must overtake in both, so the replaced process is logged after its successor, and stops it. That is [LIB-206](bug-lib-206.md) again, and it takes only a cut line. A start record does just that, because the cut-off process logs its record last.

A record would help a process that reaches the exchange at its start. These are the designs for that, none of which was measured.

| The fact | What it would cost |
|---|---|
| The offset of a start record, under a throwaway ID | Every start waits for the registers' group, so one group's outage stops restarted publishers in all others (P8), as in [HIST-204](bug-hist-204.md). It takes one of the member's publisher IDs for minutes. The offset, two recoveries' numbers and the room for further sessions do not fit the 61 free bits. |
| A count of starts in a register | It fits, and waits for that group too. Each name takes a lasting row there, or an app's processes fence each other over one. An older library takes such a session for a wrong date, and overtakes it. |
| The certified time of a start record | It needs no new scale, and waits for that group too. After clocks have stepped back that time stands still, and starts then have no order. |
| The highest session or certified time in the group's logs, read at the start | It needs a new question that scans every partition. A dead predecessor's first slice can still be logged after it. |
| A logical clock that nodes keep, with a quorum's signatures | It needs no other group, but new messages, a new record in the journal, and a second round trip at each start. |
| The last session, in a file beside the profile | It does nothing for a restart on another machine, or in a new container. |

To fall back on the clocks while the record cannot be logged would keep P8 and the cut-off case. It would keep this bug too, in a narrower form, and all of `Seniority` beside a second mechanism.

**What the error says.** It said that another process had taken the ID over, which only clocks suggested. A process that has had no turn in the partition is now told what is known: another has used the ID, and the clocks date its start later. It is also told to make a new publisher if no other runs. The stop remains.
A second reader found the proof sound, and three places that still claimed too much. The Javadoc of `FENCED` and the error of a numbered message spoke of a later session without the clocks. And `tally status` took the fencing of its test message as proof that the group certifies, although the rival may be a run that has ended. It now sends again until it has a receipt.

**Tests.** `RestartTest#aPredecessorThatWasOvertakenAfterAllClocksSteppedBackNeverBecomesASuccessor` fails without the fix. The next test there is marked for what is left. `#aProcessThatWasCutOffSinceItsStartDoesNotFenceItsSuccessor` is the other history.
