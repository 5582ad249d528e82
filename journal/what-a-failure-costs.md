# What a failure costs

The aim was that a failure at the peak costs 300 ms, and that an outage ends 2 s after the quorum is back. This page goes through each target and each piece of the plan. **Most targets are still missed, and some were never measured as they are stated.**

Unless a row says otherwise, a figure is from one run of `tools/fault-run NAME` at `ba544d2fa`, on pinned nodes of an idle machine of 32 cores. That is 25,000 messages a second in 6,000 partitions, in memory, with shared checks.
Only `pause` has all 17,200 clients, and the rest have a tenth. None of those runs had a violation, a failed publish or an undelivered message. The logs were not read back.

The runs are easier than the targets in three ways. Faults last 4 to 8 s and not 20 to 25. Most have few clients. And 25,000 a second is the least that the targets allow: what five members can hold was not measured.
They are harder in one, since the first fault comes after only 26 s of warming up.

## The targets

| Target | Result | Verdict |
|---|---|---|
| No message over 300 ms with one or two frozen | 479 ms with one, and 264 at its return. 498 with two, and 565 at theirs. This is the first of [five runs](the-final-runs.md#frozen-members). The worst figures, at `489570aa3` on a busy host, were 2,392 ms with one and 1,753 with two, the returns included. With a tenth of the clients, earlier commits had 235 to 373 ms with one, and 260 to 639 with two | **Missed** |
| The same in `hiccups` | 116 to 187 ms, at an earlier commit and 5,000 a second | Not measured at this size |
| None over 1 s at 90% of what five hold | | Not measured |
| Healthy traffic's p99 within 1.25 times | 57 ms before. 63 with one frozen and 98 after its return, 132 with two and 141 after theirs | **Missed**, but for the freeze of one |
| Both of those on separate machines | [449 ms to 9.6 s](waves-on-separate-machines.md#frozen-members), on busy hosts | **Missed** |
| 300 ms with 600 partitions | 161 ms with one frozen, and 233 with two | Met |
| 300 ms with 42,000 | 2.2 and 1.8 s, and 4.3 and 5.1 s at the returns | **Missed** |
| `liars`: none over 1 s | `equivocate` 1,262 ms, `stale` 885, `tamper` 598. `censor`, `drag` and `spam` cost under 250, but came after the liars had lost their partitions. Spammers that still led cost 4.2 s at `0af86fc7` | **Missed** |
| `liars`: within 1.5 times once settled | 45 ms under `equivocate` against a calm 29, and 24 to 32 under the rest. The report counts from 5 s, and not from 3 | Just missed for one lie |
| `relapse` | 379 ms, and a p99 of 34 against 35. It had one member that dragged for 53 s, and none of the workload's later lies | Met, in that part |
| `gray` | At `a3c9cb2c8`, 786 to 958 ms with one or two starved. At an earlier commit, 790 for a cut and 872 for a deaf member, with twice the calm p99 during the cut | 1 s met in those runs, and the p99 **missed**. Not run on the final code |
| A split: all served 2 s after its end | Every publisher after 1.1 s, and every subscriber after 2.3 | Met |
| A power cut: current in 3 s, and served 2 s later | Current after 3.1 s, and 2.8 and 3.1 in two earlier runs. Every publisher was served after 7.7 s, and 6.9 and 7.2 | **Missed** |
| A crowd served within 20 s | 14.9 s, at an earlier commit | Met then |
| A running client's p99 at most doubles meanwhile | 17 to 51 ms, in that run | **Missed** |
| No change of leader from load alone | None in `flood`, nor in `storm`'s 10 s at 90,000 a second before its freezes. None in `stairs` to 110,000 at an earlier commit. But 4,881 on separate machines, of which one was starved by its host | Met on one machine |
| Goodput of 90% of capacity in an overload | `storm` carried 88,000 a second, and 80,000 with one member frozen for 4 s of 10. `stairs` had carried 87,000 of 110,000 | Met, if the capacity is about 88,000 |
| A flood at most doubles the others' p99 | 22 ms to between 70 and 224, at an earlier commit. The final run's figure mixes both streams: 16 ms, and then 465, 87 and 62 in each 5 s | **Missed** |
| Ten minutes of two accusing liars replace no leader | [One run of 50 s](work-moves-first.md#the-other-workloads) on crowded cores, in which 97 partitions moved while the nodes were cold | Not measured |

## Each miss

| Miss | Timeline | Second design |
|---|---|---|
| A freeze, and healthy traffic beside it | Half of the publishers have moved after 126 ms. The slowest messages of each 100 ms take 478, 396, 285 and 178, so all are through at about 480 ms. [A traced run](work-moves-first.md) missed the member at 108 ms, had a quorum at 130, and started the views at 229. Why all clients cost 200 ms more than a tenth of them was not traced | [Moving only waiting work](work-moves-first.md), which halved it. [Four controls for a bare quorum](slow-lines-and-bare-quorums.md#on-real-processes-the-four-controls-lost) and [one ping in the route](leaving-a-frozen-member.md#controls-that-were-to-go), which lost |
| 42,000 partitions | The calm p99 is already 120 ms. Publishers move after 190 ms, and the first 0.4 s cost up to 734. The worst comes later, the group has not recovered by the second freeze, and there are 34,424 changes of leader where 18,000 would do. **The cause is not known** | Moving all at once, and then only waiting work. **None was tried at this size.** One ask for each order of leaders, whose cost does not grow, [was not built](the-joint-view-change.md) |
| Two equivocators | [They are given up within 0.5 s](stepping-down-sooner.md), and the last delayed message is through at about 1.6 s. In one traced run a partition needed a second view change, and waited 2.1 s for it | [An earlier probe, and fetching from fit peers](stepping-down-sooner.md). Both were kept, with no clear gain |
| Two spammers | For 1.7 s the flood is well signed, and the median is over 0.5 s from its first second. They are ignored at 1.8 s, and given up 0.5 to 0.8 s later. The backlog is gone after 4 to 5 s | [Giving them up at once](stepping-down-sooner.md#what-lost), and the four controls. Both lost. Nothing yet bounds a well-signed flood |
| The p99 during a cut | [Slices take a third member's detour, and the deaf fetch each batch](floods-rivals-and-dead-links.md#two-members-unheard-by-two-others) after it is certified | That page tried three, in simulation only |
| A power cut | Nodes listen 1.8 to 3.0 s after their start, and are current at about 3. Acknowledgements in the fifth to ninth seconds are 5,000, 22,000, 60,000, 68,000 and 78,000, against 25,000 offered. The compilers take 0.9 to 1.4 of a node's three cores throughout | [Method profiles in the cache, and three settings of the compilers](a-restart-under-load.md#what-lost). All lost |
| A running client beside a crowd | **There is no timeline.** One collection took 32 ms | [Introductions, which were kept, and handshakes at a low priority](introducing-new-apps.md) |
| A flood | The first 5 s are by far the worst, as the path for large slices is compiled. After that the median doubles by design | [A tighter target](credits.md#measurements), in simulation only. It gained 2 ms, and cost a lone job 565 |
| Changes of leader in an overload on separate machines | A starved member called itself current while 30 s behind, and three leaders were sentenced | [Stepping down when left behind](stepping-down-sooner.md#what-lost), which is unproven |

## The plan

| Piece | Built | Lacking |
|---|---|---|
| Clients | [A start on one connection](a-start-on-one-connection.md), with relayed answers, and [held standbys](held-standbys.md). Every address of a name is tried, a home with a wrong clock is left, and an app that reaches only its home works | [TLS sessions are not resumed](a-start-on-one-connection.md#resumed-sessions). The prototype never worked |
| One view change for many partitions | [Views start from the certified head](the-joint-view-change.md), with the rule in the protocol, [the model](the-joint-view-change-under-attack.md) and the seeds, and [a fresh reading](checks/the-thirteenth-reading-of-the-core.md) | It still takes a statement for each partition |
| A fast start | [The start cache](a-fast-start.md) and [a rehearsed failover](a-warm-failover.md) | The replay is bounded by bytes and slices, and not by time. A returning member is paced by bytes, and has no share of the CPU. On separate machines a return cost up to 9.6 s |
| A detector on the voting beat | [Built](a-detector-on-the-voting-beat.md) | It cannot tell a long collection from a freeze |
| Fewer controls | Evictions, a scan, the pacing of a hand-over, a queue for handing back, silence as lateness and the factor of 25 for CPU are gone. [One table](../docs/reference/durations.md) has the loops' durations | [Four of the client's](leaving-a-frozen-member.md#controls-that-were-to-go) stay, since tests fail without each. So do the doubling steps of a return, the slow rise of the pace and the longer first period. [The grace for renewals](stepping-down-sooner.md#the-grace-for-renewals-again) came back |
| The stall of 90 s after a recovery | It did not recur [on crowded cores](a-restart-under-load.md#the-promise-checks-waits) | It is neither explained nor ruled out |
| Limits of 10 and 30 s in the promise check | The option `prompt=1` sets them | One scenario has been run with it, and held. The defaults are still 60 and 180 s |
