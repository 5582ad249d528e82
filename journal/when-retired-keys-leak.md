# When retired keys leak

**Problem.** Keys are retired because they may get out. Three retired keys and two liars are a quorum of an old epoch, and can certify any batch
that claims to be of it. Refusing old epochs after a partition's barrier protects only those who have seen that barrier. A new subscriber, or a node with an
empty disk, starts before it.

**Options**, judged on paper.

1. *Attest all history again with the new keys.* The cost grows with the history, at every change.
2. *Believe old history when f + 1 members vouch for it.* No proof comes of that, and reading from one member alone (P5) would end.
3. *Count the keys that are still in use.* Any f + 1 attestations show that a batch is committed, so a certificate loses nothing until f + 1 of its five keys
   are retired. Beyond that, its server adds the batch's path in a recent checkpoint's history. Chosen: checkpoints and such paths existed, nothing is stored, and
   nothing happens at all before the third change.

Each change of a node key therefore costs each partition one checkpoint, which keeps a fresh one at hand and also ends the old keys' say in view changes.

**What the simulator found.** At first any batch of the new epoch counted as a partition's seal. That is safe, but a new leader lets records go before
checkpoints for 3 s, so a busy partition could pass through two changes without one. In seed 364 of the first 1,500 a node that was then cut off had no
checkpoint left that a reader would believe. A seal is now always a checkpoint.

**A wrong guess.** Random runs were expected to exercise anchors. The first 200 served none: their logs fit in one range, whose last certificate is fresh.
`RosterChangeTest` and `RosterChangesTest` therefore write more than 256 batches first.

**Locks are different.** Counting is enough for attestations only. That f + 1 replicas prepared a leaf does not show that a quorum did, so a lock's proof needs
all its signatures, and refusing retired ones outright would wedge a partition whose only lock has one. Hence the rule that they count until the seal, and the
third assumption in [protocol.md](../docs/reference/protocol.md#what-this-assumes).

**What is left.** A verifier that has not heard of the changes, and an offline receipt whose message has expired, cannot be helped by any proof.
