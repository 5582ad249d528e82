# NEW-CORE-91: a false height outlasted its liar, and held a partition up

**Found by.** Mixed seed 52001161 on 7e97db113, the only one of 400 that failed.

**How it showed.** A member changed its node key and then lost its disk. One partition had a true lock with the retired key. Two honest nodes refused that lock, so no view began there and the wiped node never rejoined, although both liars had stopped lying three minutes before.

**Cause.** A node takes such a lock only if q − 1 peers that remember their votes are not ahead of it. The liars had once stated absurd heights, and a stated height was kept until it was reached or its sender restarted. It is the same mistake as [NEW-CORE-90](bug-new-core-90.md).

**Fix.** A node that is caught up surveys a peer again if one of its heights has gone unsupplied for 30 s, and forgets those that the survey no longer states. That is as safe as if the network had lost them.

**Cost.** One survey every 64 heartbeats from such a peer. With the rest of [KB-4](bug-kb-4.md), the limit of `CoreWallTest` rose to 14,750 lines.

**Test.** `RetractedHeightTest`. It shows the forgetting, and not the seed's whole story, which was read from its trace.
