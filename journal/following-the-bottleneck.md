# Following the bottleneck, with thin clients

**Problem.** A member should carry 250,000 messages a second on six cores, and 160,000 with one group. A node takes 25 to 30 µs for a message, and [the skeleton](the-hot-path-against-its-targets.md) 14.
Verifying clients fill a machine before its nodes are full, so `tools/thin-bench` was made to offer that much. [The guide](../docs/guides/benchmarks.md#what-one-machine-carries) explains it.

**Outcome. Every target is missed.** Two groups hold 170,000 with a p99 of 87 ms, and 200,000 at about 150. That is what two processes held before, with 80 and 239 ms. One group still gives way between 110,000 and 140,000.
The changes to a message's path save 1 to 2% of a node. The profile is flat, and the table below says what stands in the way.

## Where the time goes

One member with a seventh of the peak's clients, at 50,000 to 70,000 messages a second on four cores. The figures are percent of its CPU, which was about 26 µs a message.

| Thread | Share | Its largest parts |
|---|---|---|
| `clients` | 27 | `send` 7.3, of which the receiver's side of the loopback is 3. TLS 4.6, of which AES is under 1. Polling and `recv` 3.6. Finding and cutting proofs 5. Decoding and admitting 3.2. |
| `replica` | 22 | Certifying 6.5, preparing 3.7, proposing 3.2, taking slices in 2.3, timers 1.0, following changes up 0.8, and peers' heights 0.5. |
| `data-in` | 18 | Hashing records 2.8, and slices, leaves and headers about 3. Finding the publisher and its app 2.6. TLS 2.0. `recv` 1.6. |
| `store` | 8 | Its own summaries and rows 3.2. |
| `disk` | 8 | Packing 3.4, and writing 2.5. |
| `votes`, `data-out` | 5, 3 | Signatures 2.1. |
| Compiling, collecting | 5, 1 | |

No function has 5%. SHA-256 has 6.7 in all. Most of the others are a field's first read, in one of 6,000 partitions or 15,000 apps.
Six cores at 85% allow 20 µs for each of 250,000 messages, so a quarter would have to go, from some twenty places. One group at 160,000 needs a replica of 5 µs, and it takes 6.3.

## Every run

Four members of six cores, on a calm machine of 32, in this order. Data is in memory, steps take 4 s, and there are two groups in one process with two threads each for clients and peers, unless stated.
A cell has the p50 and p99 in ms, and a member's cores. All rows had the reading ahead in `data-in` that was then removed. **Each row is one run,** and equal settings differ by about 5% in CPU and a fifth in the p99.

| | 110,000 | 170,000 | 200,000 | 230,000 |
|---|---|---|---|---|
| A young space of 1 GiB | 19, 39; 3.85 | 43, 103; 4.96 | 95, 197; 5.10 | 212,000 carried |
| **Of 3.5 GiB,** as in all the rows below | 18, 38; 3.70 | 44, 87; 5.00 | 73, 152; 5.05 | 198,000 carried |
| The store's threads, RocksDB's, the compilers and concurrent marking at `SCHED_IDLE` | 16, 31; 3.48 | 43, 89; 5.02 | 69, 139; 5.11 | 227,000 carried: 139, 334; 5.36 |
| [A second relay](a-second-relay.patch) in each wave | 17, 33; 3.61 | 41, 92; 4.97 | 78, 196; 5.13 | 198,000 carried |
| Waves that never stretch | 18, 34; 3.61 | 48, 104; 5.04 | 144, 1,012; 5.24 | 193,000 carried |
| Three threads each for clients and peers | 18, 34; 3.95 | 59, 102; 5.06 | 186,000 carried | 198,000 carried |
| The JVM's usual inlining and traps | 17, 32; 3.36 | 64, 514; 4.25 | 58, 125; 4.83 | 223,000 carried: 105, 283; 5.08 |
| One group | 26, 53; 3.34 | At 140,000 it carried 133,000 | | |
| Waves of 5 ms. At 50,000 it was 10, 17; 2.33 | 15, 36; 4.07 | | | |

With an earlier form of the rig on another such machine, 073fec630 had a p99 of 44 and 49 ms at 110,000 with one group. With two groups in two processes it had 38, 49, 80 and 239 ms at 110,000, 140,000, 170,000 and 200,000.
**The old and the new code were not run in turn.**

A first series fell on a machine that was two to three times slower, with no sign of it in the host's figures. There one group was behind at 50,000, with 85% of a core in the replica. Several runs on shared cores were starved too.
So look at a run's `rep=` and `wait=` before its delays.

The rig's own clients took 6.4 cores at 230,000, or 28 µs a message, of which sockets and TLS are 55%. It has not been shown to offer 300,000 on eight cores, because no node has taken that. `alone=8` has run only in those starved runs.

## What was kept, and what each gains

| Change | Gain by itself |
|---|---|
| The young space follows the heap, in place of ending at 1 GiB. | The first two rows. Pauses took 10 to 18 ms with 1 GiB, about once a second, and collecting takes under half the CPU with 3.5. With the default heap nothing changes. |
| Six cores get two threads for clients and two for peers, and eight get three and two. | One thread for clients is full at 90,000 a second, by the 1.3 cores that they take at 110,000. |
| The store reads ahead for a bundle's certificates. | Its threads took 0.34 core at 200,000 against 0.39 on the other machine, and 0.20 against 0.22 side by side in a starved run. That is about 1% of a node. |
| Peers' announced heights lie in a flat table. | The boxed map had been 0.5 to 1.3% of a node's profile, all on the replica's thread. No run can tell that from noise. |
| A turn's frames leave once 256 KiB are encoded. | Beyond 512 KiB each frame had been copied twice more, which was a tenth of all that a node allocated in waves of 50 ms. So a late node paid more for each message. Its CPU was not measured. |
| An acknowledgement does not hash its records' tree again. | At most 0.9% of a node under `firehose`, by the profile. |

## What lost, and wrong guesses

- **[Reading apps ahead](prefetching-apps.patch) in `data-in`.** That thread took 0.83 core at 200,000 with it, and 0.81 on the other machine without. It also put the audited code over its limit of lines.
- *That a stretched interval causes the long delays.* Without the stretch, 200,000 are no longer held. A longer stretch than three times was not tried.
- *That slices which miss their wave set the p99.* They do exist: `propose` has a p50 of 7 ms and a p99 of 19. But a second relay changed nothing beyond the noise.
  Forwarding from the clients' threads was therefore not built. It would also add writes, which cost most [on separate machines](where-the-time-goes.md).
- *That a full node has no idle time.* Every setting stops at 5.0 to 5.4 of six cores, because a wave is a chain of bursts on different threads.

## What to try next

1. **A low priority for the store.** It alone carried 227,000 at no cost in code, in one run. It did not ship, because a store that is starved for long stops the node from taking batches, and because readers wait for its lock.
   It needs a priority that rises with the store's backlog, and runs on machines that are short of CPU. `LowPriority` cannot be undone, so that takes two pools of threads.
2. **The JVM's usual limits** save 9% of a node and 15% of the replica, which is more than any change of code here. But that run had a p99 of 514 ms at 170,000, probably while code was compiled again. [They stay off](what-the-compilers-cost.md).
3. **The store could take summaries and rows from the replica,** for about 2% of a node.
4. **Short-lived objects.** Of the 6.6 KB that a node allocates for a message, `Digest`, `RowKey` and `BatchHeader` are a fifth, and the message itself a quarter.

## The other interfaces

**The commands had the worst gap, and the simplest.** `tally publish` and `tally subscribe` ran without the optimizing compiler, which alone uses the processor's SHA-256 and AES. They now have it.
These are seconds on four cores, against `tally dev` with four members in memory, with one partition. Each is one run, or the range of two, and every output was compared with its input.

| Input | `publish`, before | After | `subscribe`, before | After |
|---|---|---|---|---|
| One line | 0.81 | 0.81 to 0.90 | 0.85 to 0.87 | 0.79 to 0.97 |
| 200 lines | 0.84 to 0.90 | 0.89 to 0.95 | 0.88 to 0.95 | 0.93 to 0.99 |
| 400,000 lines of 50 bytes | 4.7 | 2.9 | 1.9 | 1.9 |
| 100,000 lines of 1 KB | 5.0 | 3.4 | 2.3 | 2.1 |
| 200 lines of 500 KB | 4.1 | 3.2 | 2.2 | 1.8 |
| 100,000 lines of 1 KB, encrypted | 17.2 | 4.1 | 9.9 | 3.2 |
| 200 lines of 500 KB, encrypted | 11.5 | 5.8 | 7.6 | 4.3 |

A small input pays about 50 ms, and a quarter of a second of CPU. Compiling at the usual thresholds, in place of four times those, saved up to 18% more on large inputs, but was not tried on small ones.
`tally recover` also hashes much, still lacks that compiler, and was not timed. Nor was anything timed on a real disk.

**`firehose`** was profiled only in a starved run. Hashing records is about an eighth of what a node does there besides compiling, and its highest rate was not measured again.

**The gateway** was profiled at 40,000 messages a second through seven gateways, and not changed. The client library's threads take a little more than the gateway's own, and a third of that is the checking of signatures.
In the gateway's own threads the cost is for each batch and flat. Patterns that are matched against the topic's name for each batch are 4% of them (`PlainCopies`), and summing each batch's records up twice is 8% with its bookkeeping (`RecentBatches`, `SoleBatches`).
One app has one engine thread, which is the likely limit of one gateway.
