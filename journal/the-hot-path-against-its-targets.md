# The hot path against its targets

**Problem.** The hot path was rebuilt to carry 2.5 times the messages for each core, at under half the delay of fd4d0370. This page goes through every target of that work.
For each miss it gives the profile, the distance from the roofline, and the other designs that were tried.

**Outcome. A core carries 1.3 times the messages, at two thirds of the delay. Of eleven targets, one is met.** No single cost is left whose removal would change that. [The last section](#what-is-lacking) says what we have not measured.

The figures are of ba544d2fa or 489570aa3 on an idle machine of 32 cores, unless stated. Only the first row, and the first on separate machines, are medians of three runs in turn with the old code. Delays are p50 and p99 in ms.
A † marks a run of earlier code. The *skeleton* is a program of seven processes that does only the unavoidable hashing, encrypting, signing, syncing and sending. It ran on another machine, so distances from it are rough.

| | Old | Target | Now | Roofline | |
|---|---|---|---|---|---|
| `peak` at 50,000: a node's µs a message | 59 | 23 | 44 | 14 to 20 | missed |
| Its p99 | 51 | 20 | 34 | 17 | missed |
| Its clients' µs | 160 | 88 | 135 | 80 | missed |
| The highest rate with a p99 of 50 | under 50,000 | 120,000 | 50,000 | 160,000 | missed |
| `peak` on disk: p99 at 50,000, or at 80% of what plain writers hold | 4 to 24 s | 50 | 1.7 s; 58 at 30,000 † | 32,000 a second | missed |
| `peak` at 15,000 with unshared checks: p99; clients' µs | 375; 1,357 | 75; 950 | 358; 1,414 | 17; 900 | missed |
| `quiet`: p50; a node's cores | 14; 1.1 | 8.4; 0.5 | 14.3; 0.85 | 8; 0.3 | missed |
| Its cores at 20 messages a second | | 0.17 | 0.33 | 0.06 | missed |
| `firehose` at 100,000, against Kafka: p50; CPU | 1.2; 0.68 | 0.5; 0.35 | 1.09; 0.49 | 0.55; 0.33 | missed |
| `firehose` on 20 cores: the highest rate with a p99 of 100 | 75,000 | 200,000 | 125,000 | 180,000 | missed |
| Small messages beside large ones: p99 over the calm one | 7 | 2 | 1.34 | | **met** |
| `peak-wan`: p99 over the floor | | 1.15 | 1.30, and 1.30 in [the final run](the-final-runs.md#the-other-shapes) | 1 | missed |
| One group on machines of 8 cores | 25,000 at 105 | 100,000 at 60 | 25,000 at 78, and 50,000 at 106 † | 150,000 | missed |
| The whole peak: machines a member, and p99 | 8 to 10 | 3, at 60 | 8, at 147 and 190 | 2 | missed |

## The peak at 50,000 a second

`tools/profile` divided one run like this. It lacked only [the last small savings](what-the-compilers-cost.md#small-changes), and took 44 µs in a node and 140 in the clients.

| µs a message | A node | The skeleton | The clients |
|---|---|---|---|
| Plain Java: state, copies, encoding | 22.7 | 2.3 | 52 |
| Sockets, polling and waking | 9.2 | 5.9 | 27 |
| TLS | 3.5 | 1.6 | 13 |
| Hashes and tags | 3.0 | 2.7 | 19 |
| Signatures | 2.6 | 0.6 | 15 |
| Files | 1.5 | 0.5 | |
| Compiling and collecting | 1.7 | | 1 |
| The benchmark's generator | | | 14 |

The skeleton's column is for 750 messages a sync. With 250, which is nearer to ours, it took 20 µs. By thread, `clients` has 23% of a node, `replica` 22, `data-in` 15, `votes` 13, the store and its readers 9, and `disk` 8.

**A node is at 2.2 to 3.2 times the roofline,** and two thirds of the gap is plain Java. That is what the skeleton leaves out: sequence rows, quotas, checkpoints, timers, admission, resends and the store's index.
No class has over 2.5% of a node, and most samples fall on the first read of an object. **The clients are at 1.7 times** their estimated floor, and as flat.

**The p99 is twice its roofline,** which is [that of waves of 8 ms](waves-in-step.md#where-a-waves-time-goes) with unlimited cores. *Wrong guess:* that collections make up the difference. In one run, the five seconds in which no process paused had a p99 of 29.6,
and the 26 with four pauses or more had 35.6. The rest is probably waiting for a core, since seven nodes and all clients work in the same millisecond.

| Other designs | Result |
|---|---|
| [Votes on the replica's thread](waves.md#the-first-try-which-lost) | 5% less CPU, and a p99 of 79 against 61 |
| [No round of COMMITs](the-fixed-cost-of-a-wave.md), as an unsafe bound | About 1 µs |
| [Other options for the compilers](what-the-compilers-cost.md) | Up to 9% less CPU, for slower failovers and restarts |
| [Leaders that wait for relays](waves-in-step.md) | A p99 of 42 against 36 |
| [Longer gaps and naps in the clients](paces-on-the-clients-path.md) | At most 12% of their CPU, for 4 ms of delay |

## The highest rate

In steps of 10 s, the p99 of each 5 s was 48 and 38 at 50,000, 55 and 67 at 60,000, and 119 and 204 at 80,000. Over that run a node took 39 µs and the clients 142, and the machine was 83% busy.
`clients` had 9.1 µs, `replica` 8.7, `data-in` 6.1, `votes` 3.9, `disk` 3.0 and `store` 2.6. At those costs 32 cores are full at 78,000, so the machine is the limit and no thread is. **We are at a third of the roofline.**

The second design had waves of 12 ms and the JVM's usual limits on traps. A node then took 31 µs. A typical second had 25 and 40 at 50,000, 29 and 48 at 64,000, 40 and 71 at 79,000, and 64 and 122 at 94,000.
By that kinder measure it holds a quarter more, adds 5 ms to the median below that, and slows the first failover. Both settings are open to an operator, and neither is the default.

## On disk

[The cause of the stall is the disk](when-the-disk-slows-down.md#plain-writers-stall-too). After 12 to 22 GB it takes 300 to 430 MB/s from plain writers too, and seven copies of the bare payload at 50,000 are 357.
At 30,000, which is **over nine tenths of the roofline,** the p99 was 58. The disk thread then took 10.1 µs a message, the store 3.2 and its readers 1.8. A node wrote 1.5 to 1.7 KB for a message.

The other designs were [writing twice](writing-once-or-twice.md#measured-again-with-bundles), which writes 4.3 KB, and [syncing batches ahead of their votes](waves-in-step.md#keeping-in-step), which took the p99 at 35,000 from 35 to 107.

## All clients, with checks that are not shared

The clients take 21 of the 32 cores and the nodes 10, so the p99 is that of a full machine. A message costs [about 20 checks of 45 µs](paces-on-the-clients-path.md#without-shared-checks), by calculation. **The clients are at 1.6 times that floor,**
and the target lay only 5% above it. With unshared checks in `quiet`, signatures were 74% of the clients' profile, plain Java 12, sockets 4 and hashes 4.

[One frame for a wave](one-frame-for-a-wave.md) gained nothing here. Waves of 24 ms should let more deliveries share a certificate. They were tried at a twentieth of the scale, but on cores so crowded that both runs fell a second behind.
The clients took 1,305 µs against 1,181, which decides nothing.

## Quiet, and a trickle

A wave costs a node 5 to 7 ms of CPU however little is in it, and `quiet` has as many as the peak. Of its 340 µs a message, `votes` has 91, `replica` 76, `clients` 42, `disk` 42 and `data-in` 30.
The median message waits 6.2 ms for its proposal, and then 2.3, 1.1 and 1.2 for the three rounds. **The CPU is 2.8 times the skeleton's, and the median 1.7 times.**

At 20 a second each message has three rounds to itself. In an earlier run on crowded cores, a minute after the start, plain Java had 39% of a node, compiling 22, waking 11, sockets 9, signatures 8, files 5 and TLS 5.
Without its compilers and collector a node took 0.19 core, which is **three times the skeleton's** 3 ms for a lone message.

| Other designs | Result |
|---|---|
| [Waves of 5 ms](waves.md#the-second-try) | With shared checks, a p50 of 10.7 against 12.8, for 1.04 cores against 0.76 |
| Syncing on the `votes` thread, which spares a hand-off in each round ([the patch](syncing-on-the-votes-thread.patch)) | In `quiet`, 14.8 and 26.1 at 0.84 core, against 14.3 and 24.7 at 0.85. At 20 a second, three nodes with it took 165 to 173 ms a second, and four without it 179 to 190. A slow disk would then hold up heartbeats too, so it is not kept. |

## The firehose

At 100,000 a second a node took 16.1 µs against Kafka's 32.7, and the delay was 16.2 and 26.5 against 14.8 and 233. `data-in` had 4.0 µs, `replica` 2.8, `votes` 2.6, `disk` 1.9, `clients` 1.8 and `data-out` 1.4.
The skeleton's fixed and marginal costs add up to 11 µs at that rate, so **the CPU is at 1.5 times the roofline.** The median is twice the skeleton's at a low rate, and 7.6 ms of it pass before the proposal. Half of Kafka's median is less than the skeleton's.

On 20 cores, with unshared checks, the p99 of each 5 s was 70 and 85 at 125,000, and 160 and 144 at 150,000. A node took 15.5 µs and the clients 46. With the skeleton's marginal 9 µs and these clients the cores would be full at 180,000, so **we are at seven tenths of the roofline.**

| Other designs | Result |
|---|---|
| [Waves of 4 ms](waves-in-step.md#other-things-that-were-tried) | A p50 of 15.9 against 18.2, for 40% more CPU |
| On 20 cores, waves of 16 ms and the usual limits on traps | A node took 10.7 µs, but a typical second's p99 was 69 at 100,000 and 222 at 133,000. Plain Java had 40% of a node, hashes 16, sockets 11 and TLS 10. |

## Between sites

The p99 was 154, which is **36 ms above the floor** that the distances set. In an earlier run on a calmer host, a typical second's was 138. [Each round adds about 1 ms, and the relay and the proposal each wait for a pace](waves-in-step.md#what-else-is-missed). A node used 2.1 cores, so CPU is not the cause.
Against that 138, waves of 4 ms without holds gave 140. [Delivery on COMMITs](delivering-on-commits.md) gave 117, which meets the target, but it weakens P2.

## Separate machines

[Their page](waves-on-separate-machines.md) has the runs. The hosts took up to five cores from some machines, and the network is a tunnel on each machine's own cores.

| | Profile | Distance | Second design |
|---|---|---|---|
| One group | At 100,000, `replica` has 0.65 core, `clients` 0.56 and `disk` 0.41. No thread is full, but each round of votes takes 40 to 65 ms. | It holds between a third and a half of the 150,000 that its busiest thread allows, and no rate that was tried had 60 ms. | Waves of 16 ms saved a tenth of the CPU, and held no more. |
| The whole peak | On eight machines a node takes 1.3 cores and the tunnel 1.0. On three, a bare datagram's round trip rises to 21 ms. | Seven trips and three syncs are 16 ms of a median of 49. | Two groups on each of three machines did not hold it either. |

## The design, point by point

| What was asked | What there is |
|---|---|
| Waves between separate clocks, at a distance and with dead or lying leaders, and no wait for a lone message | [Built](waves.md), with `WavesTest`, and run on separate machines |
| Few threads and hand-offs | In part. One thread sends and receives votes, but a round still crosses three. Two ways to have fewer were tried, and dropped. |
| A bundle stays bytes, with one journal record and votes as bit sets | In part. [A slice stays bytes](flat-batches.md). [The journal](a-bundle-in-the-journal.md) has a record for each bundle and phase, with bit sets, but packs the batches anew. |
| A partition's state is flat, and visited twice | In part. [COMMIT and ATTEST read three objects](a-bundle-at-a-time.md), and partitions are still objects. |
| The store is no second replica | **Not done.** It takes short notes, but [adds up summaries and rows itself](a-bundle-in-the-journal.md#not-built). |
| One function says whether a slice can be logged | There are two that all sides call: `Partitions.mayLog` for rights, and `Sequences.Trial` for its turn. |
| One catalog | **Not done.** A node [has four](the-fixed-cost-of-a-wave.md#what-lost-or-was-not-built). They cost memory, and nothing for a message. |
| One frame for a wave, with each signature once, decoded without copies | In part. [Each bundle's votes come once](one-frame-for-a-wave.md). A slice is copied once, and its value again when the app asks for it. |
| An idle subscriber costs next to nothing | It sends [one request a second](watches-for-idle-subscribers.md) in place of 7.5. |
| Pauses under 20 ms, and out of the p99 | **Missed.** In two runs on a slow host a node's took 19 ms on average and 32 at most, every 3 s. They add about 5 ms to the p99. |
| Less written, and the cause of the stall | Done, as [above](#on-disk) |
| The wall holds all that safety rests on | [Within `broker/consensus`](walling-the-core.md#what-the-count-left-out), with a limit of 14,130 lines. The verifier and the journal are not counted. |
| Four duties towards a quick failover | [The joint view change](the-joint-view-change.md) turned out to need none of the first three. The fourth became [an answer to each envelope](a-detector-on-the-voting-beat.md). |
| Simpler than before | **Missed.** `broker/consensus` grew from 18,700 lines to 22,700, though new features share the blame. |
| Shapes that were not tuned on | [The replica](a-bundle-at-a-time.md#measurements) with 15 partitions and with 30 days, and [real nodes](writing-once-or-twice.md#measured-again-with-bundles) with 30 days. Only `firehose` has another size and fan-out. |
| Both ways, three times | [G1 stays](choosing-a-collector.md#again-with-flat-state-and-waves). [The store writes twice while the disk has time](writing-once-or-twice.md). [Delivery waits for the certificate](delivering-on-commits.md). |

## What is lacking

- With all clients and unshared checks, no second design has had a calm run, and the clients' profile is that of `quiet`.
- The profiles on disk, between sites and of the shipped `firehose` are by thread or by stage, and not by method.
- Some changes have no gain of their own: the eight rows of [a bundle at a time](a-bundle-at-a-time.md), flat batches, watches, and three small ones in [the fixed cost of a wave](the-fixed-cost-of-a-wave.md).
- Shorter proposals and one statement for a wave were only estimated, at under 1 µs together. Votes that overtake proposals inside a node were not tried, and are the likeliest gain on separate machines.
