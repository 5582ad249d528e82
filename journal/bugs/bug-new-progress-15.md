# NEW-PROGRESS-15: where rounds are slow, a flood of two liars gets an honest leader accused

It breaks no promise: see "Speed under attack" in [the threat model](../../docs/threat-model.md).

**How it showed.** A developer wrote a test for what [NEW-PROGRESS-13](bug-new-progress-13.md) had left untested. Two liars relay 87 MiB of their apps' valid slices to one leader, and cast no votes. An honest app then writes to twelve of its other partitions.

| A round takes about | The honest slices waited | The leader |
|---|---|---|
| 14 ms | 137 ms | was not accused |
| 60 ms | 360 ms | was not accused |
| 180 ms | 961 ms | was accused, and 51 partitions changed their leader |

Every slice was logged. Batches that get stuck did no such harm at any of these speeds: the leader withdrew 32 MiB of falsely tagged slices within a round.

**Cause.** A leader takes 48 MiB from each peer, has 16 MiB under way, and serves partitions in the order in which they became ready. So a flood puts six rounds ahead of everyone else. Slices that are late in eight partitions count against a leader, even if it owns up to the delay.

The simulator has shown the same rule without a flood. In seed 13200065 with `--groups 3 --rosters --amnesia`, three liars of ten withheld votes in over 200 partitions. An honest leader had nine slices late at once, each with an excuse, and was accused.

**What was weighed.** Neither would do alone.

- The leader could serve members in turn. That would shorten the honest slices' wait. But the liars can show the last of their own slices to an honest member, who cannot see what is ahead of those, and counts them.
- A leader that owns up could be spared in any number of partitions. It would still lose each one that is late, and the liars choose those. And a leader that is truly slow would lose its partitions one by one, each after a delay, and be handed them back.

**The fix.** Both of those, each in part. While its window is full, the leader serves the members in turn, by bytes (`MemberTurns`). And against a leader that owns up, a replica counts other members' slices
only if those of more than f members are late. The leader still loses each partition that is late, which in a flood are the liars' own. A leader that is truly slow is late for every member's apps, and is accused as before.

A first version never counted other members' slices. A liar that feigns strain could then have dragged wherever no home has eight late partitions of its own.
This rule was suspected when a dragging leader escaped for 20 s in the story `relapse`. But that story has the same p99 without it.

**Test.** `FilledWindowTest#norWhereRoundsAreLong`.
