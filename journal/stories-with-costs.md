# Stories with costs

**Problem.** Any trouble cost seconds, and no test showed it. In the simulator computing took no time, and a run on real machines takes ten machines and five minutes, and never repeats itself.

**Decision.** A second `Platform`, in `testing/stories`, on which all work takes simulated time. [The guide](../docs/internals/stories.md) says how to use it.

## Options

| Option | Why not |
|---|---|
| Add costs to the seeds' `SimulatedNode` | Its checks keep every message that was ever sent, and its liars know all of them. That suits a few partitions, and not 6,000. Each seed would also have changed its meaning. |
| Charge each task the real time that it takes | A story would not replay, and would fail on a busy machine. |
| A queueing model beside the code | The trouble lay in how the real timers and queues meet. |

The rig shares the event queue and the disk with the simulator, the lies with the faulty nodes, and the traffic with the benchmark.

## Thinning, and a wrong guess

At the full rate of 25,000 messages a second, a simulated second takes ten real ones. So a story carries one message in 25, each at 25 times the price.

At first such a message kept its usual size. Every return of a member then raised everybody's p99 from 28 to 100 ms for ten seconds, and we went looking for the cause in the node. It was the rig.
An answer to a peer that is catching up is bounded in bytes, so it held 25 times the traffic that it should, and was paid for in one lump. Now a thinned message is also 25 times as large, and that p99 is 29 ms.

Two more prices were thickened that should not have been. More traffic makes the ranges of history longer, and hardly more numerous, and a busy connection's frames share their system calls.
With those mended, `peak` has a p50 and p99 of 34 and 62 ms at a thinning of 25, and 37 and 64 ms at 4. The table below is from before that.

## Where the prices come from

The first prices were the threads' shares in [a profile](where-the-brokers-cpu-goes.md) on a 32-core machine. On the 4-core virtual machines of the real runs, a beat cost 1.6 times as much and a message twice, so they were scaled by that.
Four hyperthreads count as three cores. Those three numbers and the latencies of a sync and a link were fitted to the first two rows below, and the slowness of cold code to the blackout. Nothing was fitted to the other rows.

Both columns are from before the controls were replaced, with one run each at the small size. Delays are in milliseconds.

| | Real machines | Story |
|---|---|---|
| Quiet: p50, p99, cores of a node | 18, 25, 0.57 | 17, 21, 0.56 |
| Peak: p50, p99, cores of a node | 44 to 70, 90 to 130, 1.7 to 1.9 | 35, 66, 1.85 |
| Peak: envelopes of a node in a second | 150 | 220 |
| Hiccups: worst | 745 to 2,703 | 773 |
| One member paused, and two: worst | 2,998 and 1,933 | 713 and 3,761 |
| Equivocate, tamper, censor: worst | 5,833, 4,784, 3,047 | 1,093, 2,959, 1,613 |
| Stale, drag, spam: worst | 618, 1,122, 8,782 | 1,815, 1,187, 4,839 |
| The last partition resumes after a split: without and with resends | 3,289 and 8,580 | 6,896 and 8,259 |
| Messages a second while that backlog drains | 65,000 to 72,000 | 55,000 to 66,000 |
| After a power cut: the first acknowledgement, and the last partition | 5,000 and 25,495 | 3,400 and 9,978 |
| Flood: the others' p99, and what the job gets in a second | 244, and 81,000 | 116, and 60,000 |
| One writer: the others' p99, and the job's | 109 and 232 | 38 and 87 |
| Storm on two cores: messages a second, and around the double freeze | 22,000 and 6,000 | 30,000 and 6,600 |
| Storm on one core | Collapses from the start | Carries 18,000 a second until the double freeze |

**Stories mostly miss the same targets as real runs, but their figures can be off by a factor of two or more, and are usually the better ones.** The misses:

- Real machines differ in speed by a factor of two, and their network takes a core. A slow one falls a second behind without any fault. A story's machines are all alike, so its calm p99 is half the real one.
  With two of them at two thirds of the speed, `peak` had a p99 of 3 to 4 s, much as the real runs did.
- The real machine with one core had about half of one, and drowned in the handshakes of 4,500 clients. A story has 900, which have connected before it begins.
- A story is short, so a restart has little journal to replay, and a lie has less time to meet a second accident.

The worst delay is one sample, and small changes move it. The split with resends took 4.7 s and 8.3 s on two commits that differed only in the rig's clock and the tracing of stages. Try several seeds before you believe a gain.

## Renewing views after a power cut

A leader that has restarted renews each partition's view before it proposes there. That is a conversation for each partition, and we expected it to be why a power cut costs so long. To find what its removal could gain at most,
a throwaway patch let restarted leaders go on in their old views, which would let them propose twice for one height.

| `blackout` | View changes | Acknowledged in the first 4 s of service | The last partition resumes |
|---|---|---|---|
| With renewals | 2,450 | 68,000 | 9.6 s |
| Without | 11 | 77,000 | 9.3 s |

Renewals travel in the envelopes that are sent anyway, and hundreds share one `NewViews`. **So they stay,** and with them the rule that an honest leader never proposes two batches for one place.
The time goes elsewhere. On real machines a process listens 3 to 4 s after its start, and is current a second later. Then code that is not yet compiled meets all that was published meanwhile.
