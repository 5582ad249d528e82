# NET-2: a burst of large messages filled narrow links with copies, and all partitions stopped for minutes

**How it showed.** On links of 20 Mbit/s, messages of 1 MiB that needed 14 s stopped all publishing for 200 s. Nobody failed or lied.

**Cause.** The period was measured from heartbeats, which have a connection of their own. So bytes that were only queued counted as lost: each period their slices were sent again and shown to all, and views were given up
while their proposals were still on the way, after which each new leader sent them again.

**Fix.** `LaneQueues` measures each lane's queue, with a small probe that follows the bytes and is echoed. What a node finds towards f + 1 peers goes into the strain that it announces, so the period follows the queues, and liars cannot raise it.
A slice is repeated or shown only after twice its lane's wait. That is a delay and never a refusal, so P6 keeps its showing. A lock's batches are not sent to a peer while earlier ones are queued for it.

**Test.** `NarrowLinksTest`. In its model, for messages of 1 MiB:

| Links | Messages | The bytes need | Before | Now |
|---|---|---|---|---|
| 100 Mbit/s | 14; 28; 56 | 1.2; 2.3; 4.7 s | 6.3; 9.0; 11.1 s | 2.3; 4.6; 7.7 s |
| 50 | 7; 28 | 1.2; 4.7 s | 2.5; 64 s | 2.5; 7.6 s |
| 20 | 7; 14; 28 | 2.9; 5.9; 11.7 s | 73; 162; 344 s | 7.0; 12.4; 19.0 s |
| 5 | 7; 14; 28 | 12; 23; 47 s | not measured | 30; 112; 174 s |

In the last two runs the queues outlast a round's life of 30 s, and some views change. The runs behind real shaped links were not repeated.

**Cost.** A new peer message, `LaneProbe`: at most ten a second in a busy lane, with their echoes. While the links of f + 1 members are full, a leader that censors is replaced later.

**Second reading.** The fix let a leader with a slow line keep its partitions: [NEW-PROGRESS-1](bug-new-progress-1.md). Tests of its siblings found [NEW-PROGRESS-4](bug-new-progress-4.md) in `CatchUp`, which is fixed, and [NEW-PROGRESS-6](bug-new-progress-6.md) in `PublishHedge`, which has since been fixed too.
By reading, a liar's false or missing echoes change only what is sent to that liar, or raise the shared wait to that of the slowest honest link.
