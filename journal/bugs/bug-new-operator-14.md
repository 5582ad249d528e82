# NEW-OPERATOR-14: a plan for group 0 could not be signed again after a change of keys

**How it showed.** A tester of the tools found it, on real processes, by following the remedy of [NEW-SIM-12](bug-new-sim-12.md). Three of four members had enacted a recovery of group 0, and one then changed its authority key.
Its `recover sign` reported a `LOSS in the governance log` that was none, and pointed to a procedure that would have destroyed acknowledged messages. The fourth operator, who had updated its roster, could not enact.

**Cause.** The planner demanded that the plan keep the roster's last change, also one that had been made after this very recovery.

**Fix.** It passes over the changes that were certified in this recovery's own views, but only for a plan that a quorum has signed already, with keys of any epoch. Any other plan under that number is still refused, since it would lose them.
The plan is still worked out afresh under the latest roster, so retired keys cannot put one in. For that reason it could not be signed again once a reporter's *node* key had changed as well: [NEW-OPERATOR-19](bug-new-operator-19.md).

**Test.** `AuthorityChangedDuringARecoveryTest#theApprovedPlanCanBeSignedAgainButNoOtherOfItsNumber`, which fails without the fix.

**Cost.** `sign` checks the folder's approvals once for each epoch.
