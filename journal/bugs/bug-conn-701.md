# CONN-701: a commit during an outage was never set back

**Who found it.** A model that tested the gateway through recoveries and had not written it.

**How it showed.** A consumer committed at a new gateway while its partition's nodes were down. After their recovery with a loss, it skipped the new records.

**Cause.** The commit was stored without a recovery, which exempted it from the check.

**Fix.** It is stored with the last that the gateway has heard of, or that the group's earlier commit had.

**Tests.** `OffsetsAcrossGroupsTest#aCommitAtAGatewayThatHasNeverHeardFromThePartitionsNodesIsSetBackToo`.

**Cost.** If that number is too low, the group reads records again.
