# Fixed shares for recovery

## The problem

Two members that came back after 10 s, at 50,000 messages a second, delayed messages by 3 to 9 s. The other five had carried that load with a p99 under 100 ms until then.
The rules gave recovery more, the later a node was:

- Each returning peer got half a thread at every other node.
- `CatchUpThrottle` allowed more for every second of being behind, and anything at all once the others stalled, which it took for a lack of a quorum.
- The returning node dropped live proposals after 1 s, and went round all partitions in turn. So it fetched the same traffic again, and raced it.
- `JointChanges` went from 400 changes a second to 100,000 when the waves stopped. It took a stall for idleness.

## What was built

| Change | What it replaces |
|---|---|
| A node gives all peers that catch up a tenth of its cores, by processor time. Only a lack of a quorum, by the members' own word or a second of silence, lifts that. | `CatchUpThrottle`, and half a thread for each peer |
| It passes the stored bytes on, without decoding or hashing them. That was a quarter to two fifths of a read's samples in two profiles. | |
| A node that is behind finishes the longest gaps first, keeps the live proposals, asks only for the gap before them, and takes a run of them under one certificate. | The lifetime of 1 s, and going round in turn |
| While a quorum goes on without it, it asks for no view and for no view's start. | A question for each late leaf in each partition that had moved |
| A peer that reports more strain than the others is asked less often. One that owes an answer chooses last. A distant one has three queries open. | |
| Idle partitions change views at 400 a second, always. Nothing is handed back while a member is out, for up to a minute. | Two paces, and `Waves.isBusy` |

Handshakes already had a fixed share, which is half of a busy network thread. It was left as it is.

**Why a tenth.** Let a node fetch F times the live traffic after an absence A. If it fetches each partition up to its head, it is level after A(e^(1/F) − 1), and if only the gap, after A/F. So twice its absence takes an F of 0.91 or 0.5.
With 15% of four cores, and before the bytes were passed on, a survivor served 37 MB a second with 0.34 of a core, and two nodes were level 7.1 s after an absence of 10 s at 20,000 messages a second. A tenth leaves room above the target.

## Results

These are `tools/fault-run` on a calm machine of 32 cores, pinned and in memory, one run of each build in turn. The old one is `aae6d259a`, which already has [the new turns and credits](turns-credits-and-first-messages.md). No run had a violation or a failed publish, and no log was read back.
Times are the slowest delivery in ms. "Level" is when the last returning node said for the last time that it was current, so a later stepping down counts too. The changes were not measured one by one.

| | Old | New | Target |
|---|---|---|---|
| `return`: the calm p99 | 684 | 63 | |
| In the freeze; at the return | 1,384; 2,294 | 655; 537 | 300 |
| Level after, s | 17.7 | 22.9 | 20 |
| `bare`: in the freeze; at the return | 3,293; 7,766 | 1,540; 7,471 | 600 |
| The p99 of the whole run; changes of leader | 4,751; 5,293 | 1,712; 3,339 | |
| Level after, s | 11.5 | 32.5 | 16 |
| `many`: one frozen; its return | 750; 2,556 | 766; 754 | 2,000 |
| Two frozen; their return | 15,270; 13,304 | 1,049; 9,896 | 2,000 |
| Changes of leader | 32,121 | 24,159 | |

The old `return` was unwell before its fault, on a busier host (28 s of waiting against 9), so that pair overstates the gain. With neither half of this work its return took 8,716 ms on a calm host.

- **`bare` gained nothing at the return.** The starved member has no CPU to spare, and its share is of the cores that it should have. The slowest messages began 3 s after the return. Counting wall time would shrink the share there, and is the next thing to try.
- **In `many`** the p99 stayed under 0.75 s until 4 s after the two had returned, and then the rate halved for 5 s. That was not traced.
- **Why the nodes were level so late** was not traced either. In `return` the p99 was back near the calm after 4 s.

## On 16 shared cores

These are single runs of `tools/fault-run return` at 20,000 messages a second, unpinned, with probes and a profiler, on a busy machine. The returning nodes take their CPU from the others there, so the delays say little. They served to find causes.

| Build | Slowest at the return, ms | Level after, s | What it showed |
|---|---|---|---|
| Prototypes of a share by wall time, and of keeping proposals | 877 | 31.6 | Half of the returning replica's time was spent at the end of its turns. |
| 15% by processor time, longest gaps first, each fetched up to its head | 2,736 | 7.1 | Hardly any kept batch was used, and about twice the gap was sent. |
| A tenth, only the gap, bytes passed on | 528 | 7.0 and 15.0 | The slower of the two was sent about 30% more than it could use. |

**Keeping proposals was dear for another reason.** A replica that is behind refuses checkpoints whose stated time it has not seen pass. Each heartbeat then had every open leaf of every partition tried again, which was 29% of that thread. Only those partitions are tried now.

**The slower node** had its replies wait in its own inbox. That counted as distance, so it asked for more at once, and reservations ran out meanwhile. The wait of a peer's proposals is now taken off its round trip. The gain of that was not measured by itself.

## A rebuild at a distance

One member's disk was wiped beside 200 messages a second, with a round trip of 200 ms to all others. The benchmark adds that delay inside the nodes, so TCP's windows do not see it. On a real line the kernel's buffers must allow 3.5 MB for each peer.

| History | Fetched |
|---|---|
| 1.3 GB in one partition, in messages of 100 KB | 101 MB a second from the 5th second on, and level 16 s after its start |
| 0.9 GB in 600 partitions, in messages of 4 KB | 116 to 159 MB a second, and level 8 s after its start |

A range holds 256 batches at most, so one partition with batches of 1 KB would get about 20 MB a second at that distance. That is a calculation.

Ranges were 1 MiB, and are now as large as a reply. A checkpoint follows each mebibyte, so with the largest messages every second range held only that. It was not full, which ended the stripes, and a rebuild got 0.85 MB a second over six lines of 1.3.
With the larger ranges those lines gave 1 to 4 MB a second. Stripes still stop where one reply takes nearly as long as is thought prompt, so narrow lines are not used side by side.

## Silent connections

A firewall that forgot its connections halted publishing for 22 to 26 s. Each lane found out by itself, 10 s after its own first write, and those for views and history are first used once the others have failed.

| Option | |
|---|---|
| A short `TCP_USER_TIMEOUT` on the lane of the votes, whose end closes the others | Not built. It needs epoll, and a proxy that swallows the bytes acknowledges them. |
| **The replica's own judgement of silence** | Chosen. It already grows in an overload, and it knows when a peer does not hear this node, which covers a failure in one direction. |

With packets of all 60 open connections among four nodes dropped by `nft`, the slowest message then took **1.4 s**, in one run.

A redial loses what is on its way, so on a narrow line it could keep a large message from ever arriving. Each one therefore doubles the wait for the next.

## What failed

- **The first comparison on 32 cores was of a broken build.** A query without an end stated a height that did not decode, so peers rejected most of them. The tests in memory that pass messages as objects had not noticed, and the others had not been run yet.
  Its runs are in the table below all the same. They show what a node that stays behind costs: in `many` the next freeze left no quorum, and 306,250 publishes failed.
- **`KeptBehindTest` failed.** Liars that never answer took their turns with a partition like any other peer, so it gained a batch in 2.8 s. The old code took 2 s, and passed after 67 of the 120 s allowed. A peer that owes an answer now chooses last.
- **Asking only for the gap can cost the peer more.** It has its head's certificate at hand, but must read and hash a bundle for an earlier one. So fewer than 16 kept batches are fetched again. That is reasoned, and was not measured by itself.

| The broken build, in ms | Old | Broken | Seconds that the cores waited for the host |
|---|---|---|---|
| `return`: in the freeze; at the return | never; never, with 26,945 failed | 795; 17,564 | 206 and 318 |
| `return` | 578; 8,716 | 573; 184, and never level | 13 and 7 |
| `bare` | 11,272; 9,896 | 2,916; 7,635 | 188 and 1 |
| `many`: one frozen; its return | 1,614; 23,986 | never; never | 9 and 12 |

## Tests that were replaced

| Test | Why | Now |
|---|---|---|
| `JointViewChangeTest`: two frozen leaders lose all at once | It demanded the pace that is gone. | A message to any of their partitions still takes under 20 ms, and the rest move at the one pace. |
| `CatchUpPaceTest`'s two | They tested the throttle. | `PeerReadPoolTest` counts the processor time, with and without a quorum. |
| `RebuildTest`: a power cut half way | It counted on the throttle to be slow. | The fault `slow_history` holds the sources to the same 8 MB a second. Its assertions are the same. |

## Not done

- **The kept proposals lie in memory,** up to 48 MiB for each leader. That is about 2 s of a group at the peak. What is pushed out widens the gap.
- **The gap is read by partition,** and not as whole bundles from the journal. With 42,000 partitions most ranges are a batch or two with a certificate.
- **Two liars that say that they vote, and do not,** hide a lack of a quorum while a third member catches up. The halt then lasts as long as that takes within the share. A model that had not written the code found this by reading, and then ran it at 10,000 a second: the last publisher was served 5 s after the third had woken, and there were 16,536 changes of leader.
- **A busy host still changes leaders.** A node whose turns are late steps down, and one that stands still for 80 ms is missed. Both are how a starved or frozen member is left quickly, and no fact tells a busy host from those. Only the pace of the idle partitions is bounded.
- **A power cut still takes 7 to 8 s.** About 3 s pass before a quorum is current, and the rest is a backlog met by cold code. Nothing here shortens either.
- **[KB-15's story](bugs/bug-kb-15.md)** is an overload that builds up during the freeze. It now stays just within its 5 s.
