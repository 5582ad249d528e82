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
