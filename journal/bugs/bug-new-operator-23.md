# NEW-OPERATOR-23: a lone node on a lost branch of the governance log said that it was catching up

**How it showed.** A tester of the operator's tools found it, on real processes. One node of group 1 had taken a decision that a recovery then lost. Its `/ready` told its operator to wait, for ever.

**Cause.** `HealthSampler` looked at the node's standing first, and a node whose peers have more of the governance log is never current.

**Fix.** The lost branch comes first.

**Test.** `HealthSamplerTest#aNodeOnALostBranchIsNotSaidToBeCatchingUp`. It fails with "It is catching up." when the two checks are put back in their old order.

**Cost.** None.
