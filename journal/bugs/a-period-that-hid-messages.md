# A period that hid messages, and passed as conclusive

**Found by** [a reading of leaving](../checks/reading-the-leave.md#2-a-periods-words-need-a-quorum-and-are-judged-like-a-certificate), on paper. It is older than leaving.

**How it showed.** Of six members, two honest nodes are a moment behind, and truthfully sign that a topic ends before its last acknowledged batch. A liar keeps their words. Later a third member's key is retired and leaks.
The liar adds that word and its own, and both verifiers called the four a conclusive proof that the period is whole.

**Cause.** The words were judged like a certificate, which is conclusive with f + 1 keys in use. One honest vote proves a batch. One honest word proves no end.

**Fix.** The words under keys in use must be more than today's f plus the most members that a quorum can leave behind. `WordCount` and `period.ts` have the rule.

| Rule | Verdict |
|---|---|
| No word may be under a retired key. | It is still wrong once f has grown: four words of six can be those of two liars and two slow nodes. It also throws away proofs with words to spare. |
| More than today's f plus n − q of the words' epoch | This was the reader's cure, and it is not enough. Two of six may lack a batch, where only one of five may. So two slow nodes that have not heard of the sixth seat, a liar and a leaked key pass under the epoch of five. So do two that have heard of a leave from six, and still lack a batch from before it. |
| **The largest n − q from the generation before the words' to today's** | It won. An honest signer whose key is in use has had its seat from the words' epoch until today. So it is among the n − q that any batch of those generations left out. |
| The largest n − q of all generations | After ten members have become four, not even fresh words would be conclusive. |

One generation back is enough, because a change waits until a quorum has certified the last one's rekey checkpoints. A newcomer had no seat in the generation before, and the rule counts on its giving no word until it has caught up. [A later reading](../checks/reading-a-periods-words.md) found that nothing saw to that, and that a word could leave out a growth. Both are fixed.
A quorum's fresh words always pass, since neighbouring quorums share more than f members.

Three more things changed with it.

- The prover kept only a quorum's words, and now keeps all. `tally export` says when one is missing.
- `tally verify` printed `WHOLE` for a folder whose proof was not conclusive, although it exited 3. The guide tells the auditor to look for that line. It now prints `NOT CONCLUSIVE` there, and the page leaves its sentence out.
- The proposals of a key, a seat or a leave say up to which epoch periods may be weakened.

A stamped file is judged by the roster of its stamp, so a period that was conclusive then stays so, and a stamp never makes one so. But one change can now weaken a period that was never anchored, and `tally anchor` used to refuse it.
It now has the nodes prove that period again while its messages are kept, and replaces the proof only if the offsets are the same. `DisputeGuideTest` gives it a true one, and one that three retired keys pass off as empty.

**Tests.** Twelve new vectors, which both verifiers judge. Seven of them were wrongly called conclusive before the fix, among them the reader's `a-leavers-word-among-four` and `period-stamped-after-one-change`.
`three-in-use-from-before-six` and `three-in-use-from-after-six` are those that the reader's cure would pass. The forgery with slow honest nodes was not played on real processes.

**Cost.** With all words, a period of 3f + 1 members outlasts f retired keys, as a receipt does. Each node that did not answer takes one off that. Growth weakens a period sooner than a receipt: the words of four members are not conclusive among seven.
