# NEW-OPERATOR-19: an approved plan could not be signed again once a reporter's node key had changed

**How it showed.** The developer who fixed [NEW-OPERATOR-14](bug-new-operator-14.md) named it as that fix's limit, and a test then showed it. A quorum enacts a recovery. One of its members then changes its authority key and its node keys, before the other operators have enacted.
[The guide](../../docs/guides/recovery.md) tells that member to sign again, but its own report was now refused. If its old approval was one of a bare quorum, an operator who had updated its roster could not enact.

**Cause.** An authority signs only a plan that it has worked out itself, under the latest roster, so that retired keys cannot put one in. The report was signed with a key that is now retired, and the plan also states the epoch of the group's keys.

**Fix.** If a quorum has signed a plan, and more than f members with their *present* authority keys, `sign` works it out under the node keys of its time (`RecoveryFolder.vouchedPlan`). It refuses unless the result is that very plan.
One of those members is honest, and signed it when those keys were in use. So thieves of retired keys can neither bring in a plan nor change a report.

**What remains.** If f or fewer of the signers still have their authority keys, and node keys have changed too, the folder looks just like a forgery. Members that have not signed yet cannot help then, and all report again with a higher number.

**Tests.** `SigningAgainTest`, whose first case fails without the fix. The others are what thieves could try. `AuthorityChangedDuringARecoveryTest#theApprovedPlanCanBeSignedAgainAfterAReportersNodeKeyHasChangedToo` shows that real reports give the same plan.

**Cost.** `sign` checks the folder's approvals twice.
