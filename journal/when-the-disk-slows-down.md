# When the disk slows down

**Problem.** `peak.yaml` at scale 0.2 ran at a p99 of about 43 ms for 25 to 40 s, and then at 10 to 26 s. On a quiet host it is now 30 to 57 ms, and then 10 s. The figures are in
[runs-on-one-machine.md](runs-on-one-machine.md). Cores are half idle meanwhile.

**What is known.**

- The test machines' disks take 750 to 1,100 MB/s for the first 10 to 25 GB, and 300 to 500 after that. A plain script that writes
  the same way slows down too ([a-cheaper-store.md](a-cheaper-store.md)).
- Written once, a message of 1,019 bytes takes about 1,630 on each of seven nodes: 570 MB/s at 50,000 a second. Worked out from the
  formats, about 1,320 are the batch, 220 its two quorums, 60 the replica's own votes, and the rest checkpoints. The payload alone would be 357 MB/s.
- The first budget for the disk, 1,000 MiB/s, was its speed when fresh. So 35,000 a second was still sorted, wrote 740 MB/s, and had a p99
  of 9.0 s. With 600 it is written once, and one run, on another machine, had 2.3 s.
- In that run the slow disk alone gave a p99 of 140 to 350 ms for 14 s. The seconds came later, as **one member after another stood still**
  for about 3 s and was deposed. So part of the stall is probably ours.
- A wall-clock profile of the seven disk threads, over about 50 s of a `peak.yaml` run that stalled (78c8734, p99 29 s, no leader change): 35% in
  the journal's sync, 21% in its write, 15% outside the store, and at least 3.5% in checkpoints that the appending thread had to do itself.

**Wrong guesses.** That CPU was the limit: two thirds of it were cut, and the run then hit the disk. That short runs would do for
exploring: most ended before the disk slowed, or were blamed on a neighbour.

**What to try, in order.**

1. `Chore.keepUp` makes the appending thread do a checkpoint that is too far behind, which stops its votes, and is the likely standstill.
   Holding publishers at the door would be better. **Done:** [never-standing-still.md](never-standing-still.md).
2. Keep an overload from feeding itself. Clients whose slices wait 2 s send them again and change member, thousands at once, and
   leaders are deposed for a slowness that is the disk's. **Done:** [an-overload-that-does-not-feed-itself.md](an-overload-that-does-not-feed-itself.md).
3. Write less: publishers by number and not by their 85 bytes, and leaves by reference. That is about 15%. **Mostly done:** [packing-the-journal.md](packing-the-journal.md).
4. Measure with a disk for each member, as they will have in life. **Done:** [on-separate-machines.md](on-separate-machines.md).

## After those changes

`peak.yaml` at 1ec1ee5 on a quiet machine, twice, with the disk logged every 5 s:

| | Written, MB/s | A write takes | Delivery p99 of 5 s |
|---|---|---|---|
| At full load, up to about 17 GB | 530 to 560 | 0.2 to 0.3 ms | 33 to 57 ms |
| The next 30 s | 350 to 470 | 29 to 52 ms | Rising to 12 and 13 s |
| Afterwards | Up to 680 and 720 | Back to 0.7 ms | 71 and 32 ms, once the backlog had gone |

No leader changed, no publish failed and no node passed 1,885 MB. The disk recovered under load. A third run, on a busy host, got only
260 to 340 MB/s for 35 s, and 24,610 publishes failed. `firehose.yaml` met the same slowing after about 14 GB, at 950 MB/s. At 430 MB/s, six runs of 17 GB each never met it.

**The cause is outside the virtual machine, as far as we can tell, but we cannot predict it.** On another machine the disk fell from 560 to 340-390 MB/s for
only 3 s, after about 27 GB, with no discards under way. There a plain script wrote 570 MB/s for 80 s with one short hiccup. So the volume alone does not
explain it, and our pattern of writes may play a part. Replaying a run's writes from a script would tell.

## Plain writers stall too

`tools/PlainWriters.java` ran on an idle machine of 32 cores, once for each row and in this order. Seven threads each sync 256 KiB at a time, with no broker.

| Offered, MB/s | Blocks | What it held | Median sync, ms |
|---|---|---|---|
| 560 | New | 560 for 12 GB, then **295 to 315** for 35 s, then 560 | 2.0, then 6.4 |
| 560, direct | New | 560 for 22 GB, then 421 to 434 for 10 s | 0.5, then 4.5 |
| 560 | A lap of 22 GB | 560 for 16 GB, then 376 to 408 for 10 s, and later 313 | 0.8, then 4.8 |
| 560, on a busy host | A lap of 3.7 GB | 442 to 463 in the first lap, and then 550 to 560 | 1.5 to 3.5 |
| 420, on a busy host | New | 376 to 389 for 25 s, then 420 with a dip to 316 | 1.1 to 4.0 |
| 1,500, direct | New | 840 to 990 for 15 GB, then 365 | 1.8, then 3.5 |

**So the cause is not our pattern of writes.** After 12 to 22 GB of new blocks this disk takes 300 to 430 MB/s, probably because a cache of the host's is full. The earlier script had written over a few gigabytes.
Seven copies of the bare payload at 50,000 a second are 357 MB/s, and 40 s of them are 14 GB, so no layout can count on that rate here. At [1.3 bytes for each of payload](a-bundle-in-the-journal.md), 300 MB/s carry 32,000 messages a second.

With bundles in the journal and waves, `peak.yaml` ran on that disk once at each rate, with a tenth of the clients and shared checks:

| Messages a second | For | Written for each, on one node | Delivery p50 and p99 |
|---|---|---|---|
| 25,000, with 30 days' retention | 45 s | 1,747 bytes | 18 and 31 ms |
| 30,000 | 80 s | 1,723 | 26 and 58 ms |
| 50,000 | 60 s | 1,482 | 39 ms and 2.1 s. A backlog began at 56 s, after about 25 GB |

**The target of 50 ms is missed at 50,000, and narrowly at 30,000.** That rate writes 360 MB/s, which is more than 80% of the 300 to 430 that plain writers hold. It was the machine's first run, so all its page cache was touched for the first time:
the disk thread took 10.1 µs a message, against 4.9 to 6.4 in the later runs. The run at 25,000 wrote only 12 GB, so it says nothing about the slow phase.
