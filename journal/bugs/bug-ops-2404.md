# OPS-2404: `tally status` promised a fault that the group could not bear

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** One link between two of four members was dead, and `tally status` said "It bears 1 further fault". Another member stopped, and publishing failed.

**Cause.** The count of spare voters ignored their links. The check that a resize leaves a quorum had the same mistake.

**Fix.** Both count the most voters that all reach each other. A refusal of a resize that may rest on a link stands only after four looks, a second apart, since a busy node can be silent for a moment.

**Cost.** With several dead links the count can be lower than the truth, and never higher. Either end's word counts, so a liar can take one off, as it can by saying that it does not vote.

**Test.** `ResizeChecksTest.aDeadLinkBetweenTwoVotersCountsAsAFault`.
