# An overload that does not feed itself

**Problem.** When the disk took less than was offered, thousands of clients resent and changed member, the busiest publishers did all
the waiting, and honest leaders were deposed ([when-the-disk-slows-down.md](when-the-disk-slows-down.md)). `OverloadTest` reproduces the
first on a simulated shared disk: at 70% for 25 s, 42 publishers moved 82 times and resent 364 slices. On real processes the
disk was capped with a `blkio` cgroup for 28 s, at a share of what the run had been writing.

## Telling clients that moving will not help

| Option | Verdict |
|---|---|
| The home says "I am holding your slices", for a bounded time | A liar says so too. A bound that keeps a liar under 6 s is too short for a real overload, and within it a liar can slow its clients for ever. |
| The client asks f others before it moves | Two handshakes for each client, which is the storm. |
| A statement in the envelopes | They wait for the sync, so nothing is said while disks stall. |
| Nodes sign their clients' wait, and the home shows a quorum of these | Chosen. A liar gains only in proportion to what most honest members' clients bear. |

With f + 1 reports, one honest member with a flooder would excuse any liar, so it takes a quorum. The client checks the signatures only
when it would otherwise act. [Hedging](hedging.md) has since replaced all of this.

## Who waits

Equal shares for all connections put the whole backlog on the few busiest, and they are the p99. Serving the oldest first would give a
flood everything. So the door learns each connection's rate while nothing is held (`BaselineRate`). Within it the oldest go first, and only
what is beyond it is a flood. The same unfairness then turned up three more times: among a node's doors, in the client's buffer, which
the door cannot see, and among one publisher's partitions.

Messages also gather in the client while acknowledgements queue (`AdaptiveLinger`). A fuller slice costs less disk, so the exchange gets
faster as it falls behind: on 70% of the disk it acknowledged about 26,500 of 30,000 a second.

## Measurements

Single runs of `peak.yaml`'s traffic with `--share-verification`, on a 32-core machine that also ran builds. Other changes landed between
them. No leader changed in any. The p99 is of all 52 s after the warm-up.

| Run | Code | p99 | Longest | Clients that left as `SLOW` | Largest node |
|---|---|---|---|---|---|
| 25,000 a second, all clients, 80% | Before (b0c44ed) | 10.9 s | 21.5 s | 13,710 | 3,335 MB |
| | Reports, habits, gathering, and [a store that never stands still](never-standing-still.md) | 2.4 s | 5.1 s | 0 | 2,252 MB |
| 30,000 a second, 400 publishers, 70% | The same | 10.4 s | 16.1 s | 0 | 1,804 MB |
| | Oldest first at the door (1515446a) | 8.5 s | 14.5 s | 0 | 1,806 MB |
| | Doors' floors by habit (be006da7) | 7.5 s | 12.9 s | 0 | 1,816 MB |
| | Oldest first in the client (90c68385) | 5.8 s | 12.1 s | 0 | 1,851 MB |
| | No learning under strain (12d0175f) | 6.8 s | 9.7 s | 0 | 1,816 MB |

The backlog cleared within 4 s of the cap's end in all but the first. With 400 publishers the median message waited 2 s at worst. The tail
is one publisher with 15% of the traffic. It is probably held by its own 4 MiB in flight, since a slice took about a second; that was not shown.

**Short of processors as well, it is not solved.** Two more runs (25,000 a second, all clients, 70%) met a machine so busy with other work
that they were seconds behind before the cap. The first had a p99 of 8.3 s and no leader change, but 7,126 moves for pauses of about 0.2 s,
probably by subscribers, who got no notice then. The second had 41 s, 2,755 sends unanswered and about 1,700 leader changes: up to four
nodes at once called themselves behind, and sent 8,726 clients away. Nodes stayed under 2 GB. A node now tolerates a lag of twice the
wait that its peers report. A third run, as starved, then had 28 s, no leader change, no such node and every send answered. But
7,254 clients still left a member as silent or slow, and a node reached 2,182 MB.

## What else fed it

- *The door leaked.* A slice stopped counting after 1.2 s, so the slower the exchange, the more was let in. Now one slice probes.
- *Proposals were dropped while a store was full*, and only a view change brings one back. They are now kept (`DeferredProposals`).
- *Patience was twice a sync, and 8 s at most*, though a slice needs four syncs. `OverloadTest` found that with two leader changes.
- *A node that was behind fell further behind.* In a flood one disk thread stood for 1.7 s and its member lost 9 partitions. About half of
  that was the journal's buffer growing in fresh memory for one huge frame. Frames are now written in pieces of 2 MiB.

## The flood

`AdmissionControllerTest`'s limit for the queue at a flood's onset had been raised from 70 to 120 ms when the bulk window became lenient. The
limit is back. The lenient floor now has to be earned by certified slices, and by then the flood is known for one.

`flood.yaml` at scale 0.25, one run each. In each the disk fell from about 1,250 to 430 MB/s after 13 s of flood, and the flood's rate with it.
No leader changed, nobody else was refused, and the largest node had 1.8 GB.

| A flooder's ordinary 128 KiB | Others' p99 | In each 2 s: fast disk, slow disk | Flood a second: fast disk, slow disk |
|---|---|---|---|
| Always (kept) | 110 ms | 56 to 73, 88 to 135 ms | about 160,000 and 49,000 |
| Not on top of its bulk (7a7e73e8) | 112 ms | 56 to 70, 97 to 135 ms | about 145,000 and 46,000 |
| Not while its slices are slow (bfdcc9a7) | 108 ms | 63 to 75, 83 to 145 ms | about 155,000 and 38,000 |

The flood's first second had 144 to 175 ms. **The target of 100 ms is missed, and the flood's rate does dip.** The guess was that 24 flooders'
shares were the queue on the slow disk. Taking them away gained nothing, so the rest is probably the syncs themselves, at 15 ms each.

## Slices without tags

A lying home could relay any number of well-signed slices without tags, and an honest leader's followers then checked a signature
for each. Dropping them at the leader beyond a rate would let the liar show them to the others and have the leader blamed. So they wait,
before any timer, at the leader and at those others alike (`RelayWindows`). Topics that check signatures pay for it: each home gets 512
slices to each leader in one round trip. A slice with a good tag for the leader alone still passes, as no leader can tell. Bounding
that needs a window on all of a peer's slices, sized by delay like the door's.
