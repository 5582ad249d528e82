# NEW-OPERATOR-19: an approved plan cannot be signed again once a reporter's node key has changed

It is open. Nothing is lost, and the members that have enacted go on.

**How it showed.** The developer who fixed [NEW-OPERATOR-14](bug-new-operator-14.md) named it as that fix's limit, and a test has since shown it. A quorum enacts a recovery. One of its members then changes its authority key and its node keys, before the other operators have enacted.
[The guide](../docs/guides/recovery.md) tells that member to sign again, but its own report is now refused: "it is not signed with the node key that this roster lists". If its old approval was one of a bare quorum, an operator who has updated its roster cannot enact.

**Cause.** An authority signs only a plan that it has worked out itself, under the latest roster, so that retired keys cannot put one in. The report is signed with a key that is now retired. A plan names each report's digest, so one without that report is another plan.

**What an operator can do.** Change no keys until every operator has enacted. Afterwards, by reading, a node whose roster is still from before the change takes the old approvals. Failing that, all report again with a higher number, which stops the group once more.

**What was weighed.** Nothing was built. The planner could take a report by a retired key if a plan that a quorum has signed names its digest. But those approvals may be by retired keys too, so that needs an argument of its own against thieves of such keys.

**Test.** `AuthorityChangedDuringARecoveryTest#theApprovedPlanCanBeSignedAgainAfterAReportersNodeKeyHasChangedToo`, marked as expected to fail. It drives the planner, and not the command.
