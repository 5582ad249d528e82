# NEW-STATUS-1: a group with nodes that had stepped down was called halted

**How it showed.** On [154 machines of one core](../waves-on-separate-machines.md#what-status-showed), with one member frozen, `tally status` said that group 21 was halted and exited 1. That group acknowledged publishes in every second.

**Cause.** Two of its nodes had stepped down for want of CPU. Such a node says that it is catching up, so that its clients and partitions go elsewhere, but it still votes. `GroupHealth` and `PeerGauges` counted only nodes that say that they are current.

**Fix.** A node now says apart that it has stepped down. To its peers that is the top bit of the heartbeat's `accused`, which names no member and which nodes of e5fc271fd ignore. To `tally status` it is a counter.
Such a node counts as a voter in the rule for a halt. One that is too slow to be of use still shows as a publish that waits.
It does not count as a member to spare, or `/ready` would let a rolling restart lean on it. `tally status` says that it has stepped down, and no longer that it is rebuilding. The protocol does not read the bit.

**Tests.** `LeaderHealthTest#andOperatorsAreToldThatTheyVote`, which was marked as expected to fail, `GroupHealthTest#nodesThatHaveOnlySteppedDownHaltNothing` and `HealthSamplerTest`.
The marked test had expected five voters, but seven less the one that is lost are six. It now names each. The run on 154 machines was not repeated.
