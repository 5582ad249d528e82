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
| Turns of 1 ms for those too, as shipped | 19, 37 | 1.79 |
| A relay a third of an interval before the usual one | 21, 40 | 1.85 |
| A relay after the usual one, an eighth of an interval before the wave | 18, 33 | 1.77 |
| Relays that always leave a third of an interval ahead | 19, 42 | 1.76 |
| Waves of 6 ms | 17, 37 | 1.86 |
| Waves of 5 ms, which stretch only to 10 | 15, 34 | 1.94 |
| The clients' threads look every 0.5 ms, in place of 1 | 18, 34 | 1.77 |
| Votes wait half as long for the rest of their wave | 20, 38 | 1.79 |
| The store applies 8 MiB at a time | 20, 37 | 1.81 |

Steps with the same setting differed by up to half in the p99, so only the shorter waves stand out, in the median. They cost 7% here, and 15 to 40% [with seven members](waves-in-step.md#keeping-in-step).
