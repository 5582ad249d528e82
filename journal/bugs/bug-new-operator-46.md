# NEW-OPERATOR-46: a plan silently preferred a lost branch to a later one that was only supplied

**How it showed.** A tester found it on real processes, with four members and no liar. Recovery 1 lost a message, and three more were acknowledged. Then two members came back from backups with the lost branch, and one was wiped.
The fourth reported from an empty folder and supplied from its old one, as the guide says for a damaged folder. Recovery 2 lost the three messages and brought back the lost one, and `sign` showed no loss.

**Cause.** No report had a head of recovery 1, so the floor was on the lost branch. The supplied batches did not continue it, and the planner dropped them without a word.

**Fix.** The planner notes the highest certificate that it passes over in each reporter's supply. If that is of another batch than the base, and of a later recovery, there is no plan.
`sign` names the supplier and the members that hold the floor, and [the guide](../../docs/reference/recovery.md#if-sign-refuses) has those report from folders [that know the earlier recovery](bug-new-operator-47.md).
A liar needs a true certificate to cause this refusal, and the authorities end it by taking its supply out.

**Siblings.** If the lost branch was at least as long as the later one, `supply` wrote nothing. It now writes the log's last batch if that is of a later recovery than the floor.
A supply that was made for an earlier floor, and so lacks its start, is refused by the same rule. So is a copy of the governance log from another group, which has no test of its own.
The rule does not see a certificate that needs an anchor, because that proves no view, nor the supply of a member that has no report, which must be named with `--without`.

**Cost.** In that state a recovery takes another round of reports. The simulator takes a liar's supply out and goes on. For an honest supplier it ends the run, but only if it may lose batches and no honest report has a head of the recovery that the refusal names.

**Tests.** `LostBranchTest#thereIsNoPlanThatPrefersItToALaterBranchWhichIsOnlySupplied` and `#aSupplyOfTheLaterBranchThatLacksItsStartMustBeMadeAgain`, which fail without the fix.
