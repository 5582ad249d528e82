# Attacks that worked

The six lies of the workload format produced no violation and no permanent stall, on their first run or later. So the code
was read as by someone who owns two members and any number of their apps. Nothing found forks a log or fools a verifier.
What was found stops a partition or exhausts a node, with messages that are all well signed.

Most share one cause: a bound for each app or publisher is no bound, because a member can invent both. Bounds are now for
each member.

| Attack | Before the fix | Fix |
|---|---|---|
| Two liars who follow each other in a succession: the first is deposed, and the second hands the partition back. | A slice was still out after 60 s of simulated time. | A leader cannot pass on work that it was brought in to do. |
| A leader shows batches to one follower only. They are never locked, so no timer runs. | The follower held all 200 MiB that it was sent. | 64 MiB on one leader's word. Descendants of a certified batch's rivals are dropped. |
| Invent 40,000 publishers in a partition, or in the governance log. | No new app of any member could ever publish there. | Each member has 1/n of the table. |
| Pad the governance log, which is never trimmed and which a node loads whole. | Found by reading. | 20,000 records of 512 bytes for each member. |
| Ask for a lock again and again. | 10,000 questions of 13 bytes drew 10 GB, on the lane that leader changes need. | 32 MB/s for each peer. |
| Send slices that skip a number, as a peer and as apps. | 9 of an honest app's 10 slices were refused as busy. | A peer's slice is passed on only if it is next. Another member's apps share 8 MiB. |
| Propose for 4,096 future views of an honest leader's partition. | Publishing there allocated 69 MB in place of 11. | 128 such leaves for each proposer and partition. |
| Report for an absurd view, then behave. | The member's real reports were ignored for good, so a later crash took 8.0 s to mend. | The latest report stands. |
| Open every client connection of every node. | One member's apps held 8 of 8. | Another member's apps get 1/(2f) of them. |
| Keep a returning subscriber a minute behind on two partitions. Their gains add up to more than the time. | Never noticed. | After a minute of gaining without arriving, the client moves anyway. |

Each has a test that failed first, in `AttackTest`, `StartupTest` or `ChangingMemberTest`. The absurd report was the only one
found by running: a crash that followed `spam` took 8.2 s to resume. Its first test passed on the broken code, because
the partition does recover once a former liar's turn to lead comes, and so it now bounds the simulated time.

Four more were fixed from reading alone. Unfinished large frames drew on one budget for all members. Empty records took 13
times their size in hashes, which no allowance counted. A home could restart a publisher's timer by flapping its standing.
A lying witness could keep the one trial of staleness busy.

**Left open by that reading**, before there were quotas and access lists. These needed them, or cost only time:

- A topic with a retention of 1 KiB and thousands of publishers makes every batch cost a checkpoint over all of them. So
  does each false checkpoint from a leader. Both run on the replica's thread.
- Batches held before a restart are charged to nobody, so each restart gives a liar another 64 MiB.
- A publisher whose home relays some of its slices and not others waited 6 to 9 s before it moved.

## A second reading: governance, rates, roster changes and the gateway

The same attacker, now with leaked retired keys too. Again nothing found forks a log, fools a verifier or frames an honest member.
But one member alone could stop a partition or exhaust every node, and two could change the roster against the others' will.

| Attack | Before the fix | Fix |
|---|---|---|
| Three members approve a change of the roster, and it is then rejected. Two liars add their approvals off the log, and enact it. | The epoch changed. | Replicas keep such an enactment out of the log. |
| Leave a slice waiting at every replica, run its app into debt elsewhere, and stop leading. Each new leader proposes the slice, and all refuse the batch. | The partition took nothing for the 60 s that the test waits. The debt was good for 1,000 s. | A leader drops what has fallen into debt while it waited. |
| Set one's own app to 1 KiB/s, and log 1 MiB without showing it to an honest leader. It then proposes what the others refuse. | The leader was replaced. | A member's own rates bind only homes. |
| Create a topic with long access lists, then make short proposals about them. Each kept its own copy of the list, as the "before" of its difference. | 100 proposals kept 12.7 MB. A member may make 20,000, each with 16 times as many changes. | A list is one string, which is shared. |
| Propose lists of two-letter names. Each name became a hash set. | A proposal of 7 KB kept 491 KB, and a member may make 2,800. | The same: 33 KB. |
| Prove a register's last write to a reader, while a quorum shows older heads. | The register read as empty, which costs a gateway its producers' numbering. | Only a proven trim means "gone". |

The two on memory were the worst, because the governance log is replayed at each start. The lesson of the rates is that a voter may refuse only what an
honest leader would never propose. That must hold for what waits in a queue too, and for any parameter that a liar can choose.

The tests are in `WithdrawnChangeTest`, `RateQuotasTest`, `DecisionsTest` and `ReadingHistoryTest`, and each failed first. The two-letter names were only measured.
What was found by reading and is still open is in the [threat model](../docs/threat-model.md#what-is-not-promised): debts under agreed rates, a seat's
spent shares, a future member's namespace, and stale registers.
