# Every pass over a message

**Problem.** A node takes 25 µs for a message, and [the skeleton](the-hot-path-against-its-targets.md) 14. The profile by function is flat, so we listed whole passes instead, in the hope that one could go.

**Outcome. None was removed.** The passes that the skeleton lacks are over a third of a node, but each of them keeps a promise, and the parts that are merely done twice come to about 8%. Six cores need 20 µs for 250,000 a second, which is a fifth less.

## The list

This is one of four members, with three cores and one group, at 70,000 messages a second in memory. It took 29 µs for a message on a busy host. Figures are percent of its CPU, from 41,500 samples.

| Pass | How often, for one message in one node | Percent | In the skeleton |
|---|---|---|---|
| Polling and `recv`, with TCP's own acknowledgements (1.6) | Once, and again at its home and its leader | 5.2 | Yes |
| Opening TLS records. AES is 0.8 of it, and the rest is three copies and cold state. | The same | 4.3 | Yes |
| Putting a frame together, and copying each slice into an array of its own | The same | 1.0 | In part |
| Hashing the records | The same | 5.1 | Yes |
| Hashing the slice, its leaf, the header and the bundle | The same | 5.0 | In part |
| Finding the publisher and its app, and checking the tag | The same | 3.2 | Only the tag |
| Admission, and giving its credits back | At its home | 2.2 | No |
| The replica: queueing and relaying (2.4), proposing (3.4), preparing (4.1), locking and attesting (0.6), certifying (6.7), timers and the rest (5.4) | Once for each batch | 22.6 | Hardly |
| Signing and checking envelopes | For each wave | 5.0 | Yes |
| Packing the journal (3.0), and writing it (2.6) | Once | 5.6 | Only the write |
| The store: its own summaries and rows (2.6), its blocks and locks (2.9), passes and trims (1.8) | Once for each batch | 7.3 | No |
| Finding who waits for it, and cutting proofs | For each acknowledgement and delivery | 2.5 | No |
| Encoding frames | For each copy that is sent | 2.4 | Yes |
| Sealing TLS records | The same | 4.6 | Yes |
| `send`, of which the receiver's side of the loopback is two fifths | The same | 11.5 | Yes |
| Compiling and collecting | | 3.1 | |

Counting the network, a message changes threads seven times from its home to a follower's replica, and its votes four times in each round. [Those hand-overs are now quicker](who-goes-first.md), and no fewer.

## What could go, and why it has not

| What is done twice | At most | What stands in the way |
|---|---|---|
| The store sums a log up again | 2.6% | It must do so for a replay in any case. Taking the sums from the replica would be a second way to the same state, in the code that P1 rests on. Applying 8 MiB at a time, in place of 1, gained nothing measurable. |
| The home hashes its slice again, when the proposal comes | 1.3%, and half of that with seven members | A table that three threads share, and a comparison of all the bytes. |
| The relay passes through the home's replica | 1.5% | Refusals, and the timers of P6. A prototype's gain was never shown at real rates. |
| A frame is copied twice between TLS and its slices | 0.9% | Slices would have to be read across records. |
| TCP acknowledges what a reply could have | 1.6% | It takes another system call for each read to prevent it. |

The JVM's options [cost 7% more](who-goes-first.md#what-the-jvms-options-cost), and buy a quick first failover. With all of these a message would take about 21.5 µs, which is still short of the target.
So the next gain has to come from fewer batches or fewer writes, and both mean a longer wait.

## The pace of waves

The same rig ran at 55,000 a second, and all nodes changed one setting every 4.5 s. A cell is the median of four steps. [The patch](pacing-knobs.patch) has the switches, and the script that turns them.

| | p50 and p99 in ms | Cores |
|---|---|---|
| Turns of the usual length | 22, 43 | 1.79 |
| Short turns, but for the clients' threads. The rows below add one change to this. | 20, 41 | 1.81 |
| Turns of 1 ms for those too | 19, 37 | 1.79 |
| A relay a third of an interval before the usual one | 21, 40 | 1.85 |
| A relay after the usual one, an eighth of an interval before the wave | 18, 33 | 1.77 |
| Relays that always leave a third of an interval ahead | 19, 42 | 1.76 |
| Waves of 6 ms | 17, 37 | 1.86 |
| Waves of 5 ms, which stretch only to 10 | 15, 34 | 1.94 |
| The clients' threads look every 0.5 ms, in place of 1 | 18, 34 | 1.77 |
| Votes wait half as long for the rest of their wave | 20, 38 | 1.79 |
| The store applies 8 MiB at a time | 20, 37 | 1.81 |

Steps with the same setting differed by up to half in the p99, so only the shorter waves stand out, in the median. They cost 7% here, and 15 to 40% [with seven members](waves-in-step.md#keeping-in-step).

## Runs on 32 cores

Two such machines were used, and the host kept their cores waiting in nearly every run. "Wait" is how long, in seconds summed over the cores. Under 20 is calm. Delays are the p50 and p99 in ms.

**Whether 073fec630 is slower than e5fc271fd is still open.** They ran `peak` at 50,000 a second in turn, with a tenth of the clients and no violation.

| | First pair | Second | Third |
|---|---|---|---|
| e5fc271fd | 20, 38; wait 37 | 23, 44; wait 44 | 28, 1,057; wait 39 |
| 073fec630 | 26, 52; wait 36 | 44, 449; wait 142 | 23, 45; wait 27 |

The medians of their p99s are 44 and 52 ms, but each had a run that was ten times worse. The brokers' CPU had medians of 335 and 328 s.

The second machine ran today's code, but still with the store's long turns, and with a retention of 10 s so that its memory would last. Only the last run was calm.

| Run | Wait | Result |
|---|---|---|
| Six cores and two groups, twice | 252, 186 | Behind at once, with 81,000 of 110,000 and 132,000 of 170,000 carried. So the comparison of turns and relays that they were for never began. |
| One member on eight cores (`alone=8 cores=6`), with two groups and with three | 412 | Two were behind at 150,000. Three held it at 151, 338, and carried 163,000 of 200,000. |
| One group at 110,000: 073fec630, then today's code | 96 | Both were behind, with 86,000 and 99,000 carried. |
| `firehose` on 20 cores, at 125,000, 150,000 and 175,000 | 480 | 131, 234; 253, 1,393; and 191, 1,049. None had a failure or a violation. |
| Six cores and two groups | 0.6 | 17, 34 at 110,000; 48, 143 at 170,000; 86, 189 at 200,000. It carried 204,000 of 215,000, 222,000 of 230,000 and 188,000 of 250,000. |

That run is better than [the earlier one](following-the-bottleneck.md#every-run) at 110,000, and worse at 170,000 and 200,000, where that had 87 and 152 ms. The earlier one trimmed nothing, and ran on another machine. **So short turns have not been shown to help a node that is nearly full.**

`alone=8` had never been able to run at full size. All the rig's apps had one key, and a node allows a key only a quarter of its connections. Each of the rig's threads now has a key.

**`firehose`** at 87,500 a second on 16 busy cores took 17 µs in each node, and 58 in the clients, of which two fifths are signatures. That makes 176 µs, and 200,000 a second on 20 cores would allow 100. In a node, SHA-256 had 11%, copies 8% and signatures 11%.

## A quiet node

Seven nodes took 20 messages a second on disk for seven minutes, on crowded cores and with a profiler. A node's cores were 0.30 in its first minute, 0.22 in the second, 0.18 in the third, and 0.13 to 0.15 from the fourth on, by the profile.
The compilers had 43, 34 and 25% of the first three, and under a tenth from the fifth on. So the 0.27 that [was reported](several-groups-in-a-node.md#a-quiet-group-the-aim-was-missed) is that of a cold node. On the second machine above, a node took 0.23 in its third minute, with a p99 of 28 ms.

**The aim of 0.1 is missed, and nothing was changed for it.** A warm node spends 35% in `votes`, 27% in the replica and 13% in `disk`, and wakes its threads 60 times for a message. The ideas on that page come to about a seventh of it.

## Several groups are still not the default

A group carries about 110,000 messages a second, and partitions never move. That speaks for founding with several on large machines.
On one machine, a second group costs nodes and apps about 23% more CPU at 25,000 a second, with all 17,200 clients. The promise check and the fault workloads [held with two groups](several-groups-in-a-node.md#faults-with-two-groups).

Separate machines decided against it. Each member had three of 8 cores, whose network is a tunnel on those cores. At half of the peak, one group in each node had a p99 of 336 ms, and two had 3.8 s. Each is one run.
*Wrong guess:* we had advised two for the whole peak, from the replica's CPU alone. Two groups send twice the votes and hold twice the connections, and the rig on loopback hardly charges for either.

## What to try next

1. **Three threads for clients on six cores.** At 170,000 the two ran or waited 91% of the time, while a core was idle. The one earlier trial added a thread for peers too, and had no short turns.
2. **The runs that are still owed,** on a machine whose wait is under 20 s: `alone=8 cores=6` with the clients on the other six cores, and short turns, as they ship, at 170,000 and above. Take them out if they lose there.
3. **A node on a real disk** was not timed at these rates.
