# CORE-302, OUT-301, CORE-306: a newcomer that could not vote was counted as a voter

**Found by** a model that had not written the code, on real processes. OPS-303 and REV-304 are the same bugs.

**How it showed.** With one of four members down, `tally roster enact` admitted a newcomer that had caught up, and the exchange halted. In one case its keys had been copied, so it had no permit and counted as a lost disk. In another its proposed peer address had a wrong port.
A newcomer that followed the guide ran none of the added groups, and its log said that all was well.

**Cause.** A candidate tried nothing that only a member needs. It made no check of a first start, and only dialled out. `ResizeChecks` took its word that it had the history for a vote.

**Fix.** A candidate reads the proposal for its seat from the governance log that it has fetched. Every second it rehearses its first start, and it holds its two ports only while that passes (`CandidatePorts`).
A member that is told that it has caught up calls it at the proposed address and checks its key (`CandidateCalls`), and states the outcome as `roster_candidate_reached`. So one fact shows both that it could vote and that it is reached. `tally` counts it only where a quorum states that.
`tally node --check` and `tally doctor` take a joining configuration, and a candidate answers `/health`. A joining node that has keys for added groups and does not list its groups is refused.

**Options.** A candidate could write its own permit, since a quorum has just told it that its seat does not exist. But two copies of the same keys would then both have one, which is what the permit prevents.
It could exit when a check fails, but it would then lose days of fetching to a fault that takes a moment to mend. A new field in its question would have changed a format, and would still have been only its own word.

**Cost and limits.** Each member makes about one handshake a second while a candidate waits. Nodes of the previous release do not call, so beside them a newcomer is not counted, and `tally` says so.
Nobody calls the client address, which members' nodes need not be able to reach. While all other members can vote and the history is small, a seat can still be enacted before its node runs.

**Test.** `AdmissionWithAMemberDownTest`, `ResizeChecksTest.aNewcomerThatNoQuorumHasReachedIsNoVoter` and `HostedGroupsTest.aNewcomerIsRefusedIfItWouldLeaveOutAGroupThatItHasKeysFor`.
