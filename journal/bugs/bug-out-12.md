# OUT-12: `/ready` and `tally status` allowed a stop that halted the exchange

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** A tunnel dropped large packets to one of four members, so heartbeats passed and batches did not. Three nodes were ready, and all four showed `yes` under `VOTES`. One was stopped, and nothing was acknowledged for 30 s.

**Cause.** A member counted as one to spare by its own word in its heartbeats.

**Fix.** `Turnout` looks once a second. A peer trails if three looks in a row find that votes have come from more than f others and none from it, or that it still lacks what this node had before them. Such a peer is treated as one that has stepped down: it can vote, but is not to spare. `tally status` shows `LATE` on the node's own word or that of more than f others. The alert and the dashboard go by the same count.

**What was weighed.**

| Option | Why not |
|---|---|
| The sick node says so in its heartbeats | It changes a message, and the node cannot know that its votes are lost on the way. |
| Votes alone | An idle exchange has none. The verdict would either lapse while the member is still cut off from batches, or stay after it has caught up. |
| Heights alone | A member can keep up by fetching, while none of its votes arrives. |
| Take it out of the voters | Those decide whether a group is called halted. Members that trail in different partitions would raise a false alarm. |
| `tally status` exits 1 | It exits 0 with a member down, too. The guide's test for a restart is `yes` for all. |

**Cost and limits.** A table of heights for each peer, with one entry for each partition, and one pass over it each second while batches are logged. It takes about 4 s to notice. A link that drops only large packets shows only once a large batch has been sent.

**A bug of the fix.** The tables were first Agrona's, which probe linearly and have a public hash. A model that had not written them sent one heartbeat with 100,000 partitions whose hashes collide, and it held the replica's thread for 11.9 s.
One liar could so have halted its group (P8). They are now the JDK's, which turn a long chain into a tree, and the same heartbeat takes 28 ms, beside 26 ms for an ordinary one of that size.

**Tests.** `TurnoutTest`, `PeerOpinionsTest#aMemberIsLateIfMoreThanFWaitForItsVotes` and the alert's own.
