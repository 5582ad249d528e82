# NEW-CORE-63: a trickle of old decisions ended a node's doubt, and group 0 trimmed under the old retention

**How it showed.** A tester of the core found it while attacking the fix of [NEW-CORE-50](bug-new-core-50.md), in memory. A node attested a longer retention and lost its disk. Two honest members had missed the decision, and its two holders were cut off.
Two liars then gave that node one older decision every 1.8 s. It prepared a trim, and confirmed messages were gone 37 s after the decision.

**Cause.** `OwedDecisions` took any growth of the governance log for a settled debt.

**Fix.** A node now knows the last time at which it owed no more than it holds today, and is in doubt once that is 2 s ago. One that may have forgotten what it attested stays in doubt until it has rejoined that log.

**Sibling.** The same tester saw by reading that only following groups noticed a suspended machine. If all of group 0 was suspended within a decision's grace of 3 s, a leader that had missed it trimmed on waking. A wall clock that gains over 2 s now brings 3 s of doubt.

**Tests.** `WithheldDecisionTest`, both of whose cases fail without the fix.

**Cost.** In group 0, a node's checkpoints wait 3 s after its clock is set ahead, and for as long as it is over 2 s behind its own attestations in the governance log.
