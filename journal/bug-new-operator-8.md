# NEW-OPERATOR-8: after a recovery with a loss, an export held the lost messages

**How it showed.** A tester of the operator's commands found it, on real processes. Three of four members had recovered with a loss, and the first still ran on its old folder.
`tally export` wrote the lost messages and gave no warning, while `subscribe` and `receipt` gave the new ones at those offsets. The threat model admitted it in one sentence.

**Cause.** An export took the highest head that any member proved, and copied from the members in the order of their seats. It ignored what their answers say that a recovery kept.

**Fix.** It believes what f + 1 members say was kept, as a subscriber does. Heads, ranges and proofs of expiry that the recovery gave up do not count, and a member that serves one is passed over and named.
If no quorum confirms that there is no later recovery, the export still runs (P5), and reports that it may hold lost batches.

**Sibling.** An audit of the live members reported such a loss only as a height that is certified twice, or as honest members that are short. It now also names the members on the lost branch.
It still reads that branch, or the f + 1 liars of a fork could hide it behind a recovery that they make up.

**Test.** `ExportAfterALossTest`. Five of its cases failed before the fix, and the sixth is a control.

**Cost.** None. The members' answers already held what was kept.
