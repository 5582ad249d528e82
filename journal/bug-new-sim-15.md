# NEW-SIM-15: while no quorum says that it is fit, a stuck slice gets an honest leader accused

It is open. It is a matter of speed only: nothing is lost, and the slice is logged once a quorum votes again.

**How it showed.** The simulator found it. On c9451a8b and 0a2f7f10, seed 9320032 with `--losses` breaks `LIARS_CANNOT_HARM_A_STANDING`, 11 s after the last accident. The recoveries in that run play no part in the cause.

| At | What happened |
|---|---|
| 15.127 s | The store of customs is full. Its next archive pass is put off for 990 ms, as the simulator may do at any time, also in the calm. |
| 15.134 s | South-port proposes a batch. It gets four honest votes and none from the two liars, so it is stuck. South-port owns up to the delay, and rightly nobody accuses it. |
| 16.071 s | Customs steps down. One liar says that it is unfit, and the other sends the shipping line no heartbeats. So the shipping line now counts four voters. |
| 16.095 s | It counts all 960 ms of the stuck slice against south-port, which is 778 ms beyond the allowance. That fills the debt in one tick, and it accuses south-port. |

**Cause.** While fewer than a quorum say that they are fit, `RequestTimers.oldestSliceMicros` returns a slice's age before it has looked at any excuse, such as that the slice waits for votes. That path is meant for ages that can only raise the allowance.
But `Lateness` goes on judging, and the allowance rises only if f + 1 members are that late. So a leader is accused if few others have slices waiting. The condition came with b7af8dc0, which was to keep late slices from being shown to all meanwhile.

Liars cannot do this alone: an honest member must be away too. By reading, any f + 1 members that step down have the same effect, and a leader that f + 1 accuse gets its sentence of 20 s.

**What was tried.** With no quorum voting, an age beyond the allowance was returned as 0. With that one line, the test and the seed pass. It was found too late for the runs of fresh seeds that a change to consensus needs, so it is not in.
Two things are left to check: the allowance would no longer rise with such ages, and so may be too low when the quorum returns; and liars could use one absent member to shield a lying leader from accusation, which leaves it to the partitions' timers.

**Test.** `AccusedWithoutAQuorumTest#norWhileTheySayThatTheyAreNot`, marked as expected to fail. The other test of that class differs only in that the liars say that they are fit, and passes. No check was changed, so the seed still fails.
