# CLIENT-1801: a node's gauge and console called a proposal open that could no longer pass

**Found by** a model that tested the fix of [CHK-5](bug-chk-5.md)'s proposals and had not written it.

**How it showed.** After the nodes' clocks had been 30 days ahead for one decision, `tally proposal list` called an earlier proposal expired. The console showed it as open, and `proposals_awaiting_vote` counted it, so its alert would have fired for up to 14 days.

**Cause.** That fix reached only the commands and the library. `ReplicaGauges` and `GovernanceView` still went by the wall clock alone.

**Fix.** Both use `Catalog.dateBy`. No other caller of `Decision.stateAt` is given a bare clock.

**Test.** `ProposalsAfterClocksRanAheadTest#norDoANodesConsoleAndGaugeShowItSo` fails without the fix.
