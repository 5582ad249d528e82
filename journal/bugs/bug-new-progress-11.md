# NEW-PROGRESS-11: with links cut, the p99 is about 15 ms higher than before the fixes, and misses its target

It is a matter of speed, and breaks none of P1 to P10.

**How it shows.** The story `cut` allows a p99 of three times that of the calm. It met that at e44506e5 with three of four seeds, and after the first fixes with none.

| Code | p99 in ms with seeds 1, 2, 3 and so on | Mean |
|---|---|---|
| e44506e5 | 177, 162, 183, 172 | 174 |
| With the fixes | 186, 192, 185, 192 | 189 |
| The same, without any `LaneProbe` (seeds 2 and 4) | 185, 181 | 183 |
| The same, with the old `CatchUp` (seeds 2 and 4) | 182, 192 | 187 |
| The same, with the old cap of 2 ms on an inbox's debt | 168, 188, 193, 170, 166, 199 | 181 |

**Likely cause.** Since [CON-2](bug-con-2.md), a peer's inbox owes all the processor time that its messages took. Members that are cut off from a leader get its batches
in large replies from others, and those probably now wait longer for their next turn. The scatter between seeds is as large as the effect, so this is not shown.

**Why that stayed.** With the old cap the test's own seed passes, but three of six seeds still miss, and one liar could again hold the replica's thread. So the fix stays.

**Later.** Other fixes changed the messages, and seeds 1 to 6 then gave 145, 499, 172, 212, 190 and 187 ms, against limits of 190, 197, 175, 205, 201 and 176. So three of six miss.
The 499 ms is not explained. It is the same without the fix for [NEW-PROGRESS-12](bug-new-progress-12.md).

With [waves](../waves.md) seeds 1 to 13 all met the target, and the mark was taken off. That was luck: after the next changes a seed missed again, with 195 ms against 189.

**The fix.** None of those guesses. A member that does not hear a leader learned of its batches only from heartbeats, 100 ms apart. Peers that know of such a member now announce their heights every 20 ms.
With seed 1 the p99 is 96 ms, against a limit of 223, and seeds 2 to 13 meet it too. [Work moves first](../work-moves-first.md) has the figures of real processes.

**Test.** `StoriesTest#cut` and `cutWithEverySeed`, with the limit, workload and seeds that they always had.
