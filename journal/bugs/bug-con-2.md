# CON-2: one liar stalled the group with messages that each held the replica's thread for seconds

**How it showed.** On seven real nodes, a liar that sent two of them one well-signed envelope a second cut publishing to 4 messages a minute.

**Cause.** A message cannot be interrupted, and its inbox owed 2 ms at most whatever it cost. There were four ways to make one costly:

- Early votes are keyed by a `BundleId` that the peer chooses, with its hash code. Each vote walked 16,384 colliding entries.
- Each entry of a `Rejoin` looked at every waiting slice of its partition, and in the governance log priced every record again.
- Each of a leader's planned asks made the same scan.
- While any member was unfit, each heartbeat made `CatchUp` walk up to 50,000 claims.

**Fix.** `BundleId` is `Comparable`, so a hash map keeps colliding keys in a tree. So are `Digest` and `PublisherId`, whose hash codes take more work to choose.
The inspector prices a governance slice once, and the replica refuses one that does not fit its share ([CON-9](bug-con-9.md)). A partition's oldest loggable slice is found once
for each turn and certificate. A peer's heartbeats prompt one look at its claims in 20 ms. For the ways that we have not found, an inbox now owes all the processor time that its message took.

**Tests.** `CollidingVotesTest`, `CostlyRejoinTest`, `CostlyAsksTest`, and `ReplicaThreadTest#anInboxOwesAllTheProcessorTimeThatItsInputTook`. The first three read the thread's processor time, and so do not depend on
how busy the machine is. The limit on heartbeats has no test of its own.
The reproducer on real processes, `CollidingVotesHaltTest`, waits by the clock and is left out. It passed when run once on the fix.

**Cost.** One more system call in each turn of the replica's thread. An honest peer's costly message is owed in full too.

**Second reading.** We read how an inbox's debt is kept, and the cache of the oldest loggable slice, and found no fault. We wrote no new costly message.
