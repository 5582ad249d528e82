# NEW-PROGRESS-5: an honest leader was accused for a slice that it had inherited and shown itself

**How it showed.** Seed 8800110 with `--rosters --politics` broke `LIARS_CANNOT_HARM_A_STANDING`, on a commit at which we replayed it. It means something else now.

**Cause.** The leader's window was full, so it could propose nothing. A leader owns up to that in its strain, which spares it an accusation. But it did so only for slices whose turn came while it led.
A liar gave it a slice and then the partition. When the slice was late, the leader showed it to all. It was new to them, so they counted it against the leader, who had not owned up.

**Fix.** A leader that shows a slice counts it among those that it may be holding up. The others still leave it in that partition.

**Test.** `InheritedSliceTest`.

**Cost.** None.

**Other seeds.** Seed 120131 with `--amnesia --groups 2` missed the simulator's deadline of 120 s for progress. We replayed it with a longer one, and it ended 10.5 s later with nothing broken.
One publisher was working through a backlog two slices at a time, and each took seconds, as three liars of ten passed the idle partitions among themselves. It had between 3 and 29 messages acknowledged in every 10 s.
P8 sets no rate, so this breaks no promise. The deadline is unchanged.
