# One machine against its targets

**Problem.** One machine of 8 cores was to carry a member's whole peak, where it took eight of 4 cores. The limit was the replica's one thread, so a node learned to [host several groups](several-groups-in-a-node.md), and we then followed the bottleneck.
This page goes through every target of that work. For each miss it gives the profile, the distance from the roofline, and the designs that were tried.

**Outcome. One target of ten is met.** Six cores carry at least half as much again with two groups as with one. That is no more than two processes of the previous release did. A message costs what it did, and waits as long.

The figures are of b87fc61e7 or 1e50874fa on calm machines of 32 cores. A † marks earlier code of the same release. Only the fifth row was run in turn with 073fec630 on a calm machine, and the others' figures from before are of that commit or an earlier one, on other days.

| | Before | Target | Now | Roofline | |
|---|---|---|---|---|---|
| [Six cores](#six-cores-with-two-groups): the highest rate with a p99 of 100 ms | 110,000, or 170,000 in two processes | 250,000 | Under 160,000; 170,000 † | 365,000 | missed |
| [The same with one group](#one-group) | 110,000 | 160,000 | 90,000; 110,000 † | 190,000 | missed |
| [The p99 at 110,000](#the-p99-at-110000) | 44 to 49 ms | Half | 37 with two groups; 53 with one † | 17 | missed |
| [One member of seven on 8 cores](#one-member-on-eight-cores) | | 250,000 at 50 ms | 160,000 at 91 ms | 400,000 | missed |
| [`peak` at 50,000](#the-peak-with-verifying-clients): the p99, at no more CPU | 39.9 ms | 28 | 39.7, at 1.02 times the CPU | 17 | missed |
| [`firehose` on 20 cores](#the-firehose), with a p99 of 100 ms | 125,000 | 200,000 | 125,000, and nearly 150,000 | 180,000 | missed |
| [A node's cores at 20 a second](#a-quiet-node) | 0.33 | 0.1 | 0.23, and 0.14 when warm † | 0.06 | missed |
| [Encrypted over plain](a-second-replay.md), in the p99 | 5.2 | 1.3 | 1.14, in one pair † | 1 | **met** |
| [One gateway](#one-gateway): its highest rate, and what it adds | It stalled | 250,000, and 3 ms | 150,000 †, and about 18 ms | 500,000, and 3 ms | missed |
| [The whole peak](#separate-machines) on three machines a member | Not held | A p99 of 60 ms | Not held † | 2 machines | missed |

## Six cores with two groups

[Three last settings](three-last-settings.md) has the runs. This is one member at 170,000 a second, from about 23,000 samples of async-profiler. It took 5.0 cores, and its three steps had a p99 of 103, 124 and 96 ms.

| | Percent | µs a message | [The skeleton's](the-hot-path-against-its-targets.md#the-peak-at-50000-a-second) |
|---|---|---|---|
| Plain Java: state, copies, encoding | 52.3 | 15.4 | 2.3 |
| Sockets, polling and waking | 22.2 | 6.5 | 5.9 |
| Hashes and tags | 9.5 | 2.8 | 2.7 |
| TLS | 9.4 | 2.8 | 1.6 |
| Files | 3.0 | 0.9 | 0.5 |
| Signatures | 2.0 | 0.6 | 0.6 |
| Compiling and collecting | 1.6 | 0.5 | |

By thread, `clients` has 36%, `replica` 23, `data-in` 15, `disk` 7, `store` 7, and `votes` and `data-out` 4.5 each. The largest single cost is `send` to clients, with 11.9%.

**A node is at 2.1 times the roofline, and five sixths of the gap are plain Java.** No class has 3%, and no line of our own has 1%. The largest are first reads of a partition's or a publisher's state. Everything else together is within a quarter of the skeleton.
So the target takes a node that keeps its sequence rows, quotas and index in two fifths of the time. [The list of passes](every-pass-over-a-message.md#what-could-go-and-why-it-has-not) finds only 8% that is done twice.

| Design | Result |
|---|---|
| [Two groups in one process](several-groups-in-a-node.md) | Shipped, and the one large gain. It is [not the default](every-pass-over-a-message.md#several-groups-are-still-not-the-default). |
| [A larger young space, and five small changes](following-the-bottleneck.md#what-was-kept-and-what-each-gains) | Shipped. The changes of code save 1 to 2%. |
| [The usual limits of the compiler](who-goes-first.md#what-the-jvms-options-cost), or [uncounted branches](three-last-settings.md#keeping-untaken-branches-in-another-way) | 9% and 3.5% less CPU, but a fault then discards compiled code. |
| [A low priority for the store](following-the-bottleneck.md#what-to-try-next) | It carried 227,000 in one run. A starved store would stop the node. |
| [A third thread for clients](three-last-settings.md#a-third-thread-for-clients), or [reading apps ahead](following-the-bottleneck.md#what-lost-and-wrong-guesses) | No gain. |

## One group

One run of 1e50874fa held 90,000 with a p50 of 26 ms and a p99 of 56, and carried only 105,000 of 110,000. Its replica took 8.4 µs for a message, where [earlier code that trimmed nothing](following-the-bottleneck.md#every-run) took 6.3 on another machine and held 110,000. They did not run in turn, so **a regression is not ruled out.**
The replica's thread gives way at about 0.8 of a core. [Its profile](following-the-bottleneck.md#where-the-time-goes) has three tenths in certifying, a sixth in preparing, a seventh in proposing and a tenth in taking slices in.
The same replica takes [4.2 µs for one more message](the-fixed-cost-of-a-wave.md#where-it-goes), which would allow 190,000 without the waves' fixed cost. **We are at half of that.**

| Design | Result |
|---|---|
| Votes that never wait for the journal, as an unsafe bound on separating data from ordering | It gave way at the same step. |
| No relays, as a bound | A fifth less in the replica. It held 140,000, and not 170,000. |
| 100 partitions in place of 6,000, as a bound on ordering many at once | It held 200,000. But each partition would keep its chain, rows and index, which are most of that gain. |
| Shards inside a replica | Not built. Several groups do the same, and touch no safety rule. |

The three bounds are single runs of 073fec630 with an earlier form of the rig.

## The p99 at 110,000

The median message waits 7.3 ms for its proposal, then 2.5, 0.8 and 1.1 for the three rounds, and 1.1 for its acknowledgement. A member's threads wait 0.8 core for a core, while two of its six are idle, because a wave wakes them all at once.
With unlimited cores, [waves of 8 ms](waves-in-step.md#where-a-waves-time-goes) would give 17 ms, so **we are at 2.2 times the roofline.**

| Design | Result |
|---|---|
| [Short turns for the threads on a wave's path](who-goes-first.md) | Shipped. Rounds are quicker on crowded cores, but [no p99 is lower](three-last-settings.md#the-length-of-a-turn-on-a-calm-host). |
| [Waves of 5 ms](following-the-bottleneck.md#every-run) | 15 and 36 ms against 18 and 38, for a tenth more CPU. |
| [A second relay in each wave](following-the-bottleneck.md#what-lost-and-wrong-guesses), and [other paces](every-pass-over-a-message.md#the-pace-of-waves) | Within the noise. |

## One member on eight cores

This is one run of 1e50874fa, with `tools/thin-bench 26-31 members=4 cores=6 alone=8 heap=5g warmup=16 seconds=4 retention=10`, and two groups. The cores waited 16 s for the host.

| Offered | p50 and p99 in ms | The member's cores | Of those, `clients`, the replicas and `data-in` |
|---|---|---|---|
| 100,000 | 20, 65 | 3.9 | 1.19, 0.95, 0.57 |
| 130,000 | 28, 56 | 4.8 | 1.52, 1.20, 0.71 |
| 160,000 | 38, 91 | 5.0 | 1.60, 1.26, 0.79 |
| 190,000 | 182,000 carried | 5.0 | 1.41, 1.44, 0.84 |
| 220,000 | 195,000 carried | 5.0 | 1.38, 1.53, 0.87 |

**That is four tenths of the roofline.** Three of its eight cores stayed idle while the rounds grew, so the limit is its two replicas, or the rig's other members, which have six cores each. The run cannot tell which.
The skeleton would allow 490,000, and a link of 10 Gbit/s 400,000. [On a busy host](every-pass-over-a-message.md#runs-on-32-cores) three groups did better than two, so try that next.

## The peak with verifying clients

These ran in this order, with the command in [performance.md](../docs/performance.md#on-one-machine). None had a violation, a failed publish or an undelivered message, and no report flagged the generator.

| Commit | p50 | p99 | Slowest | A node's µs | The clients' µs | Changes of leader | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|
| 073fec630 | 20.0 | 38.9 | 99 | 46.8 | 142 | 0 | 2 |
| b87fc61e7 | 18.7 | 37.6 | 80 | 47.6 | 149 | 0 | 2 |
| 073fec630 | 22.3 | 44.5 | 98 | 47.9 | 146 | 0 | 25 |
| b87fc61e7 | 20.0 | 41.2 | 88 | 50.0 | 153 | 5 | 3 |
| 073fec630 | 21.1 | 39.9 | 95 | 48.7 | 147 | 0 | 9 |
| b87fc61e7 | 19.5 | 39.7 | 96 | 48.7 | 150 | 0 | 3 |

The new code had the lower median in every pair, by 1.3 to 2.3 ms, and its clients took 2 to 5% more CPU in every pair. Neither cause was traced. The p99 is the same, at **2.3 times its roofline.**
[The earlier profile](the-hot-path-against-its-targets.md#the-peak-at-50000-a-second) lists five designs that lost. At this rate a third of the CPU is paid for each wave, and no thread is full, so a second group has nothing to relieve.

## The firehose

One run of 1e50874fa under `taskset -c 0-19` rose in steps of 10 s, with no violation. The p99s of each step's halves were 37 and 33 ms at 75,000, 49 and 41 at 100,000, 66 and 63 at 125,000, and 102 and 93 at 150,000. The report flagged the generator.
A node took 15.8 µs for a message and the clients 46, as [before](the-final-runs.md#the-other-shapes). That makes 157 µs, and the target allows 100. [An earlier run](every-pass-over-a-message.md#runs-on-32-cores) has the profile.
With the skeleton's nodes and these clients, 20 cores would be full at 180,000. So **the target lies above the roofline,** unless the clients get cheaper too. Two fifths of them are signatures.
[Shorter and longer waves](the-hot-path-against-its-targets.md#the-firehose) were tried, and an acknowledgement no longer hashes its records again, for under 1%.

## A quiet node

[A warm node](every-pass-over-a-message.md#a-quiet-node) spends 35% in `votes`, 27% in the replica and 13% in `disk`. Each message has a wave to itself, for which the skeleton takes 3 ms and a node 7, so **we are at 2.3 times the roofline.**
Nothing was changed, and the lower figure comes from measuring a node that is warm. [Several ideas](several-groups-in-a-node.md#a-quiet-group-the-aim-was-missed) were sized from the profile, and come to a seventh. [Syncing on the thread for votes](the-hot-path-against-its-targets.md#quiet-and-a-trickle) saved 8%, but lets a slow disk hold up heartbeats.

## One gateway

[Its page](one-gateway-at-speed.md) has the profile and the designs. Two threads fill, because both pay for each batch, and a producer's batch holds one or two records. Near their limit each takes 9 µs for a message, which is **4.5 times their floor.**
Giving a producer one ID in all partitions took a quarter off one of them.

## Separate machines

[On three machines of 8 cores](where-the-time-goes.md#on-three-machines-of-8-cores-for-each-member) the tunnel was full at about 180 MB a second, while three cores were idle. Three such machines pass 540 MB a second, and a member sends 600 to 700 at the peak.
So the target lies above that network's roofline for the bytes that we send. Two groups in a node did worse than one. No real network was tried.

## What is lacking

- Kafka and the first version were not run again. [Their runs](the-final-runs.md#the-peak) are from another machine of the same kind.
- The rig's rows are steps within single runs, and not medians of three runs in turn with 073fec630.
- Whether 073fec630 has a higher p99 than e5fc271fd [is still open](every-pass-over-a-message.md#runs-on-32-cores).
- No node of this release was timed alone on a real disk at these rates.
