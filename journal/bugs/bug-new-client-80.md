# NEW-CLIENT-80: after a recovery that no report remembered, honest nodes served its lost batches as kept

**How it showed.** Seed 18000029 with `--losses --rosters --expiring-ids --registers` broke `LOST_BATCHES_STAY_LOST` on 8f5ed160. A resend was acknowledged by a batch that a recovery had lost. The library was not at fault: two honest members had sent it that proof.

**Cause.** Recovery 1 kept a partition up to height 8, and the new log grew to 18. Then all honest members lost their disks again, and two came back from backups with the old branch, up to height 10. Only a liar still held the new log. It supplied that, and its report left out what recovery 1 had kept.
The next plan's base was height 18 of the new log. Only the bases of recovery 1 tell that the old height 10 is not its ancestor. So no node was called strayed, all enacted the plan, and they served the old branch as kept.

**Fix.** The planner compares each reported head from an earlier recovery with the batches that lead to the base. If one is not among them, and the plan would not give it up, there is no plan.
`sign` names both members, and [the guide](../../docs/reference/recovery.md#if-sign-refuses) says to enact the earlier recovery's folder again, to have the second member report from an empty folder ([NEW-OPERATOR-45](bug-new-operator-45.md)), or to do without the first member.

**Siblings.** A liar that misstates the earlier bases is caught in the same way, and a base that is a lock is compared too. The lock has no test.
Nothing can be compared if no reporter's head is on the lost branch, or if the supplied log is trimmed above that head. That is the limit which [the threat model](../../docs/threat-model.md#after-a-loss) already states for a recovery that no honest reporter remembers.

**Cost.** In that state a recovery takes another round of reports. The simulator keeps no recovery folders, so it ends such a run, as it does after a lost change of the roster. It does so only if no honest report knows the recovery that the refusal names.

**Test.** `LostBranchTest#thereIsNoPlanThatLeavesItToNodesWhichHaveForgottenTheFirstRecovery`, which fails without the fix.

**Second reading.** A tester brought the refusal about on real processes, and the guide's first remedy kept everything. The simulator's check is slightly looser than it was: it does not confirm that the refused head was really lost.
