# NEW-CORE-20: a lost branch of the governance log passed for one that has the roster's last change

**How it showed.** In a test, written after reading the fix of [REC-6](bug-rec-6.md). Recovery 1 lost the governance log, and the new log changed the roster. At recovery 2 no honest node had any of it, and one member supplied the lost branch.
That was longer than the new log had been at the change, so there was a plan. By reading, its log could have decided nothing, as in REC-6.

**Cause.** The planner compared hashes only at the height of the change, and took any higher base for a descendant.

**Fix.** A base above that height must be of the epoch that the change began.

**Test.** `LostChangeOnAnotherBranchTest`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading, every governance batch after a change is of the new epoch, so the check refuses no true log. Nothing was found.
