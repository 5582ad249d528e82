# View changes: one kind of proof, and the only repair

**Problem.** PBFT's view change carries a checkpoint and a proof for every later slot, and its normal case needs
retransmission besides. With 6,000 partitions, each of those mechanisms is a source of storms and of bugs.

**A certificate is a lock.** The first sketch had a report carry two things, the certified head and a lock above it. The
new leader then has to decide whether the highest lock extends the highest certified head, which needs the headers in
between, from members who may have dropped them. Letting a replica attest only a leaf that a quorum has committed, never
the same batch "under any root" as the starting design allows, makes every certificate a proof that its leaf was prepared
in its view. A report is then one leaf, and the base is simply the highest.

**The base is the leader's own lock.** A liar can report a real lock and withhold its batches. So the leader counts a
report only when its own lock ranks as high, and raises its lock by fetching. Honest reports always suffice. When f + 1
reports name the base, which is the usual case, the proof is left out and saves each follower five signature checks.

**No retransmission.** A lost proposal or vote is repaired by catch-up if the others went ahead, and by a view change if
they could not. That includes the starting design's trap of a batch committed and never certified: the three honest
members that committed it time it, which is enough to bring on a view change, and the leader that kept two in the dark
loses its seat. Links are TCP, so losses come only with a broken connection or a full queue.

**Lazy, not eager.** Sweeping all 857 partitions of a dead member at once is simple too, but it is a second mechanism and
it is the storm. Here a partition changes view when it has work and its leader is unfit. The cost is one view change in
the latency of each such partition's next message.

**Planned changes.** Renewing a view after a restart or for a rejoining member, and handing a partition back, are view
changes that blame nobody. Two attacks shaped the rules, both found on paper:

- If an ask for view v + 7 counted as support for v + 1, one honest planned ask and two liars would depose an honest
  leader. So planned asks count for their exact view only.
- If every new view restarted the timers, two liars could pass a partition back and forth for ever. So planned changes
  restart none.

**Not every batch keeps its own certificate.** Proposing each inherited batch again would make the short locks that the
starting design warns of. Fetching a certificate per batch in catch-up would cost five signature checks per message. So a
descendant's certificate may stand for up to 255 ancestors, and every range ends at a certificate.
