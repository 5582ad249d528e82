# The misses under faults

The aim was that a failure at the peak costs 300 ms, and that no overload feeds itself. **Three of the eleven targets are met, each in a single run, and the rest are missed.** This page gives each its latest figure, and points to its timeline, its cause and the designs that were tried.

A figure is the slowest delivery in `tools/fault-run NAME`, on 32 pinned cores with data in memory, unless it says otherwise. The *lane* is 16 shared cores at 0.4 of the rate. "About" a commit means a build close to it that was not committed by itself.
The targets ask for the median of three runs in turn with 073fec630. **Only `pause-long` has had that, and no other case has been run on the final code.**

## The figures

| Case | Target | 073fec630 or older | Latest | Commit and runs | |
|---|---|---|---|---|---|
| `pause-long`: one frozen; its return; two; theirs | 300 ms | 2,064; 889; 2,097; 1,548 ms | 332; 307; 489; 369 ms, and 565 at worst | 1e50874fa, [medians of three in turn](a-verdict-that-flickered.md#three-runs-in-turn). [An earlier run](a-verdict-that-flickered.md#results) on a busy host took 6.3 s | missed |
| `return`: in the freeze; at the return; level after | 300 ms; 20 s | 3.2 to 6.2 s | 741; 688 ms; 11.6 s | About ca57c6b37, one on a busy host | missed, but level in time |
| `bare`: in the freeze; at the return | 600 ms | 3.3 s | 3.0; 2.9 s | The same | missed |
| `many-hour` | 350 ms | 0.55 to 0.8 s | 324 ms with one frozen, and 276 with two. The returns were not recorded | Between c99def22f and c9130b833, one on the lane | not measured as stated |
| `many`: one frozen; its return; two; theirs | 2 s | 10.8 s | 1.4; 1.5; 2.7; 13.3 s | About ca57c6b37, one on a busy host | missed |
| `wan`: one frozen; two | 600 ms | 2.1 s, and 831; 1,139 ms on the lane | 938; 979 ms | Between c99def22f and c9130b833, one on the lane | missed |
| `spam`; `equivocate` | 600 ms, and no honest leader lost | 0.8 to 2.4 s | 1,180; 1,327 ms | About c9130b833, one each, the second on the lane | missed |
| `power` | 4 s | 7.7 s | 7 to 8 s | About b6c00cf8a, runs not counted | missed |
| `outage` | 3 s | 1.5 s in this case, and up to 19 s in others | 1.9 s | Shortly before af19d3328, one | met, as it was before |
| A firewall that forgets | 2 s | 22 to 26 s | 1.4 s | About b6c00cf8a, one with four nodes and `nft` | met |
| Other traffic's p99, against the calm | 1.5 times | 2 to 10 times | 1.7 and 3.2 times in the freezes, and 5.1 and 3.3 after them, which is no better than 073fec630 | As `pause-long`. The other five cases were not judged | missed |
| `overload-twice` | 90% of capacity | Not judged | 195,000 a second in the worst 4 s, and 199,000 on average | About c9130b833, one, with [rules that are gone](an-overload-in-which-moving-gains-nothing.md#what-was-taken-out-again) | met, but it was only 1.5 times the capacity |

## Each miss

| Miss | Timeline | Cause | Designs that were tried |
|---|---|---|---|
| A freeze | [The clients'](an-overload-in-which-moving-gains-nothing.md#the-freeze), [the view change's](one-statement-for-many-partitions.md#what-the-view-change-costs-today), and [the latest](a-verdict-that-flickered.md#what-is-left) | A leader is given up after 0.12 s, and its views start 0.1 s later. The last of thousands of clients moves after 0.25 s, on a generator without spare cores, and then sends or subscribes again | [Four cures for first messages](turns-credits-and-first-messages.md#what-set-the-slowest-message-of-pause) and [a verdict that stays](a-verdict-that-flickered.md) were kept. [Three changes of the client](an-overload-in-which-moving-gains-nothing.md#what-was-taken-out-again) were taken out. [One statement](one-statement-for-many-partitions.md) would gain 10 to 22 ms |
| A return, and other traffic beside it | [A survivor's costs](a-late-member.md#what-the-timelines-showed), and [the clients'](a-verdict-that-flickered.md#what-is-left) | Partial votes made each batch three times as dear. What is left in `pause-long` comes with a burst of handshakes. What is left in `return` was not traced | [Fixed shares, and fetching only the gap](fixed-shares-for-recovery.md). [Cheaper partial votes, and then none](a-late-member.md#what-was-built) |
| `bare` | [The starved member's budget](a-late-member.md#what-is-still-missed) | It gets 90% of what it needs, and every quorum waits for it. So the case is an overload | [Eight rules for stepping down](a-late-member.md#a-slow-member-of-a-bare-quorum), judged on a story only. The kept one has not been run on `bare`. [Four earlier controls](slow-lines-and-bare-quorums.md#on-real-processes-the-four-controls-lost) lost |
| `many` | [On the lane only](a-late-member.md#what-is-still-missed) | **Not known** for the stall from 2.5 to 14 s after the return. Routine checkpoints, which ignore a backlog, are suspected | [One pace for idle partitions](fixed-shares-for-recovery.md#what-was-built), and the changes for a return. Holding checkpoints back was not tried |
| `wan` | [On the lane](an-overload-in-which-moving-gains-nothing.md#the-misses) | Giving up takes 350 ms, the view change 200, and the slice's own way 300 | None was built. A shorter allowance would gain about 130 ms, and 600 ms needs a round less too |
| `spam` | [On the lane](an-overload-in-which-moving-gains-nothing.md#liars-that-spam), and [a liar's own clients](turns-credits-and-first-messages.md#results) | Well-signed demands fill the replica's thread until the liars are ignored. Their own clients move last | [A share for each peer](turns-credits-and-first-messages.md#the-replicas-turns), and missing a flooder at once. Neither gain was confirmed by itself |
| `equivocate` | [On the lane](an-overload-in-which-moving-gains-nothing.md#the-misses) | The liars' partitions have open locks, and take the long way. Why one waited 1.3 s is **not known** | [An earlier probe, and fetching from fit peers](stepping-down-sooner.md), with no clear gain |
| `power` | [One node's first 13 s](a-late-member.md#what-is-still-missed) | A cold start, and then the renewal of all 6,000 views | [Method profiles and the compilers' settings](a-restart-under-load.md#what-lost) lost. Renewing only where a peer holds a proposal needs the model, and was not built |

## The other aims

| Aim | State |
|---|---|
| A busy host changes no leader | Missed. [A member with too little CPU steps down once](a-late-member.md#what-is-still-missed), and jitter on every link still has leaders accused. |
| No overload feeds itself | Missed [where the lines are full](narrow-lines.md), and [in part where all nodes lack CPU](an-overload-in-which-moving-gains-nothing.md#when-the-nodes-are-short-of-cpu). |
| Fewer controls | Missed. [There are more](a-late-member.md#what-is-still-missed). |
| Credits that belong to the app, and a budget for hedges | Not built, for [these](turns-credits-and-first-messages.md#admission) and [these reasons](an-overload-in-which-moving-gains-nothing.md#why-the-rate-sank). In the story `bare-quorum` a busy publisher that has moved still falls behind by 0.3 s each second, probably since its new home knows no usual rate for it. |
| Five bugs of this kind | [KB-15](bugs/bug-kb-15.md), [KB-16](bugs/bug-kb-16.md) and [NEW-PROGRESS-9](bugs/bug-new-progress-9.md) pass their stories, the last by chance. [KB-14](bugs/bug-kb-14.md) has only a likely cause, and [KB-20](bugs/bug-kb-20.md) is open. |
| Several groups in a node | [One run](turns-credits-and-first-messages.md#results) of a freeze, on the lane. |
| 1 s at the whole peak, on separate machines | [Missed by far](where-the-time-goes.md), on busy hosts and a full network. |
