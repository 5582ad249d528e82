# NEW-STATUS-1: a group with nodes that had stepped down was called halted (open)

**How it showed.** On [154 machines of one core](../waves-on-separate-machines.md#what-status-showed), with one member frozen, `tally status` said that group 21 was halted and exited 1. That group acknowledged publishes in every second.

**Cause.** Two of its nodes had stepped down for want of CPU. Such a node says that it is catching up, so that its clients and partitions go elsewhere, but it still votes. `GroupHealth` and `PeerGauges` count only nodes that say that they are current.

**What would fix it.** The heartbeat and the status could say apart whether a node votes and whether it wants work. It was not tried.

**Tests.** `LeaderHealthTest#andOperatorsAreToldThatTheyVote` is marked as expected to fail. `#nodesThatHaveSteppedDownStillMakeUpAQuorum` shows that the group works.
