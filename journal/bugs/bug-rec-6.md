# REC-6: backups from before a change of the roster wedged the governance log, while `sign` showed no loss

**How it showed.** All members restored backups from before a rotation, and recovered under the latest roster. The governance log stopped for good at the height of the lost enactment.

**Cause.** The roster's proof of its last change is a certified batch of that log, and the planner ignored it. At that height the roster then demanded one epoch, and the log another.

**Fix.** For group 0 there is no plan unless its base reaches that batch. `sign` names the loss and says what to do: supply the change from any node that holds it, [also in another group](bug-rec-5.md), or else
recover under the roster of the backups. The guide has the steps.

**Test.** `OldBackupsInARecoveryTest#noPlanLosesAChangeOfTheRoster`. `RecoveryFromBeforeARosterChangeTest`, the reproducer on real processes, passed once on the fix and is left out.
`BackToTheEpochOfTheBackupsTest` follows the guide's way back on real processes, from the refusal to the repeated change.

**Cost.** Such a recovery is refused, where it used to seem to work.

**Second reading.** By reading only. Nothing was found. A later test showed that a longer, lost branch passed the check: see [NEW-CORE-20](bug-new-core-20.md).
