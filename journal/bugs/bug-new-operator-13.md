# NEW-OPERATOR-13: a node that had yet to enact a recovery was only said to be cut off

**How it showed.** A tester of the operator's commands found it, on real processes. A node had reported for a recovery, and the others had resumed without it. `tally status` and `/ready` said only that it
could reach no quorum, and the runbook sent its operator to the firewalls.

**Cause.** `tally status` named such nodes only while their group was halted, and `/ready` never did.

**Fix.** Both name the recovery and `tally recover enact`, and the runbook asks for that first.

**Tests.** `MaintenanceTextTest#oneThatHasYetToEnactARecoveryIsToldTo` and `HealthSamplerTest#aNodeThatHasYetToEnactARecoverySaysSo`. Both failed before the fix.

**Cost.** None.
