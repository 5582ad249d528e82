# CORE-804: a second recovery forgets what the first gave up (open)

**Found by.** A model that tested the fixes of recoveries and had not written them. It saw this once on real processes.

**How it shows.** No report remembered recovery 1, and `sign` gave no warning. The wrong answer of [CORE-801](bug-kb-6.md) followed.

**Cause.** Only reports carry earlier recoveries. Without recovery 1's bases, a lost batch below the new base looks like an ancestor.

**A fix that was not tried** is to have a supply carry its node's recovery too, and `sign` refuse a base in the views of a recovery that nobody shows.

**Test.** `LostBranchTest#aPlanGivesItUpThoughNoReportRemembersTheFirstRecovery`, marked as expected to fail.
