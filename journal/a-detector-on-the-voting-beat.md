# A detector on the voting beat

**Problem.** A frozen leader was noticed by its missing heartbeats, after 0.24 s when calm and up to 1 s under load. Yet under load every peer sends an envelope every few milliseconds.

**Choice.** A peer owes a word once this node has sent an envelope, and is missed 80 ms later, by the clock of the rest of a quorum. A node that has nothing to sign answers with a heartbeat after 20 ms.
All ask for new views once q members report it missing.

- *A beat every 20 ms, always,* was the plan. It would wake an idle exchange five times as often. Answering only envelopes costs an idle exchange nothing, and a lone message one heartbeat a node.
- *Any peer's envelope as the question* would let a liar send one to all but its victim, who would then be missed by every honest member. This node's own envelopes go to all.
- *f + 1 reports* would let two liars turn one lost packet into the fall of an honest leader.

**What it broke.** A beat often follows a sync at once, when a node's strain is at its lowest, so a lone leader on slow disks was accused. A heartbeat out of turn now never lowers the strain.
A pause of 150 ms used to cost a leader nothing, and now costs it its partitions for 15 s.

**On real processes,** with the joint view change: seven nodes and the clients on twelve crowded cores, 6,000 partitions, 5,000 messages a second, one run each.

| Slowest message, ms | One frozen | Its return | Two frozen | Their return |
|---|---|---|---|---|
| Before | 615 | 373 | 356 | 432 |
| Now | 315 | 390 | 346 | 189 |

That run had a false alarm while the nodes were cold, and another in a collector's pause. So the 80 ms now also grow to the expected delay, which rises when f + 1 nodes are short of CPU.

**Clients are told sooner.** A client pings its member before it leaves, so the notice goes out 40 ms before the member is missed. Half of the publishers had moved after 236 ms before that, and after 178 to 196 ms in three runs since.

**What is left.** The collector's pauses on those crowded cores reached 130 to 220 ms, and the detector cannot tell one from a freeze. One later run had such a false alarm, which cost 460 ms.

**A mistake.** Gaps that were still open counted at first. Two frozen members were then the two longest, and the third was any one member's last freeze. So in three runs a second fault was noticed after 180 ms. Only gaps that have ended count now.
