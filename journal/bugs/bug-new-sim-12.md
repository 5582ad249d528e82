# NEW-SIM-12: a node with an old roster refused a recovery, and did not say why

**How it showed.** The simulator found it. On 3e3eefa7, seed 8300263 with `--groups 2 --recoveries --amnesia --rosters` broke `HONEST_MEMBERS_CAN_RECOVER`. A node said that a recovery takes the present authority keys of five members.

**Cause.** The simulated operators were wrong, and the refusal was right. An authority's key was changed after two members had enacted the recovery, so the members signed it again. But only the next operator updated its node's roster.
The one after that offered approvals of epoch 1 to a stopped node of epoch 0, which cannot check them.

**Fix.** Every simulated operator updates the roster before it enacts. Any refusal still fails the run.
A real operator would have been as lost, since neither the error nor the guide named that step. Both now do.

**Test.** `AuthorityChangedDuringARecoveryTest`, both of whose tests failed before. The seed passes on 3e3eefa7 with this change and that of [NEW-PROGRESS-14](bug-new-progress-14.md).

**Cost.** None.
