# Holding overload at the door

**The problem.** A node took whatever it had memory for: 32 MiB of waiting slices, and leaders and disks queued more behind that.
Everything shares those queues, so one back-fill job put half a second in front of every other message, and under general overload
they grew until leaders were deposed.

**The design.** A slice is passed on only while the bytes between door and certificate fit a window. The window is what was lately
certified in one target delay, plus a floor. So it needs no idea of the exchange's capacity, or of whether processors, links or disks
are short. The rules are in [docs/reference/client-protocol.md](../docs/reference/client-protocol.md#admission). These choices were made by argument:

- **Slices wait, and are not refused.** A refusal costs the node a read and a hash, and the client sends the same bytes again. A waiting
  slice is decoded once. Only a connection with 6 MiB waiting is no longer read, because its pings and credits wait too.
- **The target follows the usual delay**, which each node measures. A fixed target would throttle a wide-area exchange. While slices
  wait, the estimate may hardly rise, or a long flood would make its own queue the usual one.
- **An overtaken slice stops counting**, as TCP takes such a packet for lost. Otherwise a frozen leader's slices would fill the window.
  A window for each leader would be exact, but puts the door on the replica's thread, behind its inbox.
- **Each member's apps have their own door.** Slices that can never be logged jam a door, and a member can invent any number of apps.

**Measurements.** Single runs with `--share-verification`, on a 32-core machine that also ran builds. Other changes landed between them,
to storage above all. `flood.yaml` at scale 0.25, with the flood moved to the first 40 s. The figures are the range of the other
stream's per-second values, over the part of the flood in which the disk kept its speed.

| Code | Others' p50 | Others' p99 | Flood accepted a second |
|---|---|---|---|
| No door (49c3c9a) | 125 to 881 ms | 1.0 to 3.4 s | 77,000 to 158,000 |
| Target twice the usual plus 20 ms, floor 512 KiB, slices of 256 KiB (55e875d) | 76 to 114 ms | 145 to 399 ms | 91,000 to 152,000 |
| 1.5 times plus 10 ms, floor 256 KiB, slices of 64 KiB (1c3560d) | 37 to 74 ms | 77 to 733 ms | 92,000 to 183,000 |
| With the repairs below (19e6e14), from the flood's third second | 38 to 50 ms | 57 to 154 ms; once 610 | 112,000 to 164,000 |

In the first three the flooder shared load processes with the others, and made the generator itself up to 220 ms late. The shorter
queue cost the flood nothing. **The target of 100 ms is missed over the last run as a whole: 165 ms.** The flood's first two seconds had 295
and 190 ms. After 14 s the virtual disk fell from 1,300 to 450 MB/s, the flood to 50,000 a second, and the others' p99 stayed at 99 to 156 ms,
since the windows' floors take longer to drain. Nobody but the flooder lost a message, no leader changed, and the largest node had 1.5 GB.
Without a door there were 116 leader changes and 3.1 GB. `hot-partition.yaml`, across a wide area, held 40,000 messages a second at a p99 of 128 ms.

**What failed.**

- *Flooders escaped to other members.* In the third run the disk fell to a third of its speed, and the others' p50 went to 75 ms, as it
  should, but then crept on to 250. The likely cause: flooders found their wait slow and moved, and a guest door took the loaded delay for
  the usual one. Now guests inherit the node's estimate, and a publisher keeps less unanswered while it sees a queue (`SendWindow`).
- *The busiest honest publishers were taken for flooders.* At peak a few of them have far more than 128 KiB out. They got the strict window
  although the delay was everyone's doing, and one slice in each turn at the other. With 40,000 messages a second on a saturated machine, p50
  was about 350 ms and p99 7 s. No rate tells them from a flooder, but the size of the exchange's slices shows who causes the queue
  (`TrafficMix`). A turn now admits a connection's whole share, and the client's `CongestionWindow` no longer makes 15 busy partitions share four slices.
  At 50,000 a second, p99 was then about twice the p50 in most seconds, and 1.7 s in the worst, until the disk stalled.

**What is left.** A flood of small slices gets the lenient window, and so may add some 200 ms for everyone. Fairness is among connections, so an
app with many can crowd the other apps of its own member. The door cannot shorten a stall of the disk itself, and it does not tell clients
that moving will not help: in a stall of 5 s, 12,780 of them left their member.
[an-overload-that-does-not-feed-itself.md](an-overload-that-does-not-feed-itself.md) deals with that.
