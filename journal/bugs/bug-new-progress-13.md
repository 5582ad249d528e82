# NEW-PROGRESS-13: a liar could have a leader accused over a slice that it had inherited

**How it showed.** In seed 3101396 with `--rosters --politics --amnesia --clocks-apart` on 9eaaaac1, one honest member accused another over a single slice. With f liars that takes a member's partitions away for 20 s. Nothing is lost.

**Cause.** The leader's window was full: too few had voted for a checkpoint, in a run whose clocks were apart and whose liars abstained. A leader that is held up owns up to it, which spares it the accusation.
But it went by the slices that count against it, and those that it inherits with a partition do not. This slice had waited at the leader since before a view change. A liar showed it to the others only afterwards.
So it was new to them and they counted it, while the leader said that nothing held it up.

**Fix.** While its window is full, a leader counts every slice of each partition in which it is ready to propose (`Proposer.countWhatAwaitsRoom`). With room in the window nothing has changed.

**Test.** `HeldUpLeaderTest`, with a window of 1 KiB. Without the fix the leader is accused. The seed passes on 9eaaaac1 with this fix alone.

**What remains.** A leader whose slices are late in eight partitions at once is accused whatever it says, as [the controls](../../docs/reference/controls.md#leaders) describe. That includes one whose whole window,
16 MiB on a real node, is taken by stuck batches or by a flood.

**Cost.** While the window is full, one pass over the waiting publishers in each tick.
