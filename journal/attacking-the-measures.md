# Attacking the measures

The timers now follow measurements, and each measurement is one that f + 1 peers reach, so that f liars cannot raise it. Someone who had written none of that
code asked a different question: can liars make an *honest* peer reach it? They could, in three places. Each has a test that failed first, and a planted bug.

| Attack | What it did | What changed |
|---|---|---|
| One liar shows followers a slice whose ID is about to expire, which nobody times or passes on, and gives it to the honest leader 1.5 periods later. | The wait counted as time that the leader had taken, and the period is twice that. After 90 s the period was 33 s at the home, and the liar held an honest slice for 8.8 s in place of 0.3 s. | A slice that was held back is not measured. |
| A liar sits on a slice, and then hands the partition to an honest leader by a planned change. | The same, though the test got the period only from 0.5 to 0.66 s. | Only the wait in the present view is measured. The partition's timer still runs through a planned change. |
| After an overload in which the five honest nodes stepped down in turn, two liars hide each of their own batches from one node, and do not answer its queries. | A node that had stepped down stayed away while f + 1 peers were over 1 s ahead, and a liar can hold a partition's turn for 1 s. All five still refused every client after 120 s. | Being behind prolongs an absence for 20 s at most. |
| The same liars, after each honest node was cut off for 1.2 s, on links where an answer with history takes 1.1 s. | A node that catches up moves its target after each lap of over 1 s. Four of the five had not become current after 120 s, and were falling further behind. | The target moves only while each lap is a quarter shorter than the last. |

The last two cost something. A node that is far behind may now call itself current before it has everything, as one that falls behind without a shortage always could. It still holds
all that its peers had when it got in touch with them (P7).

A fixed number of laps was the first idea. But the laps grow when liars hide batches faster than a node fetches them, so five of them could last for hours.

Without the relapses that stretch an absence to 16 s, the same liars kept nodes away for 6 to 72 s, and not for ever. They write blindly, and liars that timed their writes might do better.

## Slices that are passed on

A replica passes on a peer's slices ahead of their turn while it holds at most 5 MiB of that peer's. A liar sent 4 MB, had a rival of the first slice logged so that the rest stayed behind a gap, and then
displaced them at that replica with tiny rivals. Twelve rounds filled the replica's 40 MiB at the leader, and 30 slices of its own clients took 1,156 ms in place of 9.
A slice that has been passed on now stays until its turn, or until it is given up, so the replica's count follows what the leader holds.

## Not reproduced

- A slice whose member is in debt is excused, and its timer starts again only once a period. If followers hold one that the leader has dropped, its wait may still count as taken. That needs an agreed rate that a liar can exhaust.
- The allowance for catching up grows with the live traffic that a node sees, and its base of 8 MB/s does not grow. Liars that hide their traffic can therefore keep up to two nodes at the base for two laps.

Admission was read, and not tested, with the same question. Each member's apps have their own credits and their own usual delay, and no way was found for a liar to stop another member's.
