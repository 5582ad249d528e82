# Changing the roster

**Problem.** Keys leak, machines die and members leave. The rules are in [protocol.md](../docs/reference/protocol.md#changing-the-roster). None of
the rejected options below was built: each fell to a counter-example on paper.

**A seat is one replica through all its keys.** The starting design had the old roster certify a barrier in every partition, and the new one
start after it. That needs a quorum of the *old* nodes to stay up until the last idle partition has had its turn, and a node that holds two keys
meanwhile. But the protocol already had an answer to "this seat has forgotten its votes", and one to "two machines sign for this seat": amnesia, and
counting it towards f. So only the governance log has a barrier, and a new key simply goes on voting. The price is that the number of seats is fixed.

**What proves a change.**

| Option | Why not |
|---|---|
| A quorum of authorities' signatures | Two rival changes can each get one. Liars can even hold back their two signatures from a proposal that then expires, and complete it later for one chosen client. |
| The certificate of the batch with the deciding vote | Whether a vote decides depends on the whole log before it, so a receipt would have to carry that. |
| A checkpoint that names the next roster | It rests on node keys alone, which are online and change most often. |
| **Chosen:** the approvals in one record, alone in its batch, with that batch's certificate | It takes one more command, `enact`. That turned out to be useful: the old node stops when its successor is ready, and not when the fifth member gets round to voting. |

**How it spreads.** Replaying the governance log is not enough, since a client may have to trust a new key in order to connect at all, and a vote under a
new key can overtake the news of it on another lane. Naming the key's epoch in every signature would have cost bytes in every certificate. So the transport
sends the proofs ahead of any frame, at the cost of one comparison a frame, and the layers above never meet a key that they do not know.

**The epoch is a function of the governance height.** Chain heads already carry that, and it already never falls, so no stored head had to change.

**Counters.** An ejected member could have signed the highest counter there is and left its successor none, and a leaked key could have faked amnesia
at every restart. Each key now has its own range.

**What a change costs.** Seven real nodes with one down, 6,070 partitions of which 70 had about 200 messages a second between them, on a machine
that was busy with other work (load average 64 to 150). Three nodes' keys were rotated in turn, in each of two runs. Each change took about 7,000 batches, the
messages' included, and no publish failed. The first of each run met code that was not compiled yet.

| | First change | Second | Third | Before any |
|---|---|---|---|---|
| Complete after | 13.7 s; 7.4 s | 5.8 s; 6.3 s | 5.3 s; 5.4 s | |
| Slowest acknowledgement | 10.6 s; 2.3 s | 0.8 s; 1.0 s | 0.6 s; 0.4 s | 1.7 s; 0.3 s |

Seals go out at the pace of the sweep for checkpoints, about 5,000 a second. A change has not been measured at the peak's load.

**The simulator** has a mode for all this, `--rosters`, which leaves the other modes' seeds as they were. Of seeds 1 to 2,000, one failed: a node
whose disk counted as short of time never sorted a kept file, and so held more than the check on freed space allows. With three groups, 400 passed. The four
planted bugs were caught at seeds 1, 4, 21 and 34.
