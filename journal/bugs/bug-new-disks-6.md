# NEW-DISKS-6: after a recovery, a following group could not repair its copy of the governance log

**How it showed.** A store with a recovery whose bases do not list the governance log, as in any group but 0, refused the true batches as a repair for rot in that log.

**Cause.** The fix of [ST-11](bug-st-11.md) judged every range by the recovery of the node's own group. The governance log's certificates are of group 0's views. By reading, a recovery in group 0 had the same effect on the other groups.

**Fix.** A store has the whole governance log in memory, so a repair of it is compared with the node's own hash, and with nothing else.

**Test.** `RepairOfAnotherBranchTest#theGovernanceLogIsRepairedInAGroupThatHasHadARecoveryOfItsOwn`, which also offers another branch.

**Cost.** None.

**Second reading.** By reading only, the hash of a range's last batch pins all that come before it, and a range beyond the node's head is refused first. Nothing was found.
