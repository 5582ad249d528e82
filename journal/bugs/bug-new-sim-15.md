# NEW-SIM-15: while no quorum says that it is fit, a stuck slice gets an honest leader accused

It was a matter of speed only: nothing was lost, and the slice was logged once a quorum voted again.

**How it showed.** The simulator found it. On c9451a8b and 0a2f7f10, seed 9320032 with `--losses` breaks `LIARS_CANNOT_HARM_A_STANDING`, 11 s after the last accident. The recoveries in that run play no part in the cause.

| At | What happened |
|---|---|
| 15.127 s | The store of customs is full. Its next archive pass is put off for 990 ms, as the simulator may do at any time, also in the calm. |
| 15.134 s | South-port proposes a batch. It gets four honest votes and none from the two liars, so it is stuck. South-port owns up to the delay, and rightly nobody accuses it. |
| 16.071 s | Customs steps down. One liar says that it is unfit, and the other sends the shipping line no heartbeats. So the shipping line now counts four voters. |
| 16.095 s | It counts all 960 ms of the stuck slice against south-port, which is 778 ms beyond the allowance. That fills the debt in one tick, and it accuses south-port. |

**Cause,** as the code then stood. While fewer than a quorum say that they are fit, `RequestTimers.oldestSliceMicros` returns a slice's age before it has looked at any excuse, such as that the slice waits for votes. That path is meant for ages that can only raise the allowance.
But `Lateness` goes on judging, and the allowance rises only if f + 1 members are that late. So a leader is accused if few others have slices waiting. The condition came with b7af8dc0, which was to keep late slices from being shown to all meanwhile.

Liars cannot do this alone: an honest member must be away too. By reading, any f + 1 members that step down have the same effect, and a leader that f + 1 accuse gets its sentence of 20 s.

**Fix.** While no quorum votes, a slice's age still raises the allowance, but it adds nothing to its leader's debt. A missing heartbeat counts as before. When the quorum returns, the slice is judged with its usual excuses.
An earlier trial returned such an age as 0. It was not taken, since the allowance would then be too low when the quorum returns.

**Test.** `AccusedWithoutAQuorumTest#norWhileTheySayThatTheyAreNot` failed before. Seed 9320032 passes too.

**Cost.** While an honest member is away, two liars that vote but say that they are unfit can keep a lying leader from being accused. Its partitions then leave it by their own timers.
Little changes by that, since late slices were already not shown to all in that state, so that such a leader seldom had f + 1 accusers.
