# Where the time goes at the whole peak

**The question for separate machines.** One machine cannot carry seven copies of 250,000 messages a second. At that rate, with all 17,200 clients, in which
stage does a message wait, what do the machines do meanwhile, and why are the slowest ones slow? The same is asked of a run in which members freeze.

**Method.** `workloads/peak.yaml` and `pause.yaml` as they ship, with shared checks, on disk, every answer checked and the logs read back. The nodes had 56 virtual machines
of 4 cores, as eight groups, and the clients 21. Their network is a tunnel that runs on the machines' own cores, and their hosts had other tenants. `tools/machine-samples` ran on each,
and `tools/time-table` made the tables. Each figure is from one run.

## Before the work on speed and failures (e7567dd00)

| | Delivery p50 | p99 | Slowest | Failed | Changes of leader | Java's CPU for a message, in one member |
|---|---|---|---|---|---|---|
| The limit | 6 ms | | | 0 | 0 | 14 us |
| `peak` | 194 ms | 8.7 s | 30.7 s | 0 | 1,325 | 49 us |
| `peak` with 073fec630, on the same machines afterwards | 198 ms | 15.2 s | 30.9 s | 0 | 463 | 48 us |
| `pause` | 305 ms | infinite | infinite | 362,668 of 35.8 million | 2,844 | 46 us |
| `peak` on other days, [with earlier code](runs-on-separate-machines.md) | 27 to 54 ms | 54 to 190 ms | 0.3 to 1.9 s | 0 | 0 to 504 | 39 to 45 us |

No run had a violation. The limit of the delay is seven one-way trips of 0.6 ms, which is the idle tunnel's, three syncs of 0.5 ms, and 0.3 ms for the subscriber's checks. The trips are to the home,
to the leader, the proposal, three rounds of votes, and to the subscriber. The limit of the CPU is that of [the skeleton](the-hot-path-against-its-targets.md), which only receives, hashes, writes and sends.
So a typical message took 32 times the limit, and the CPU is 3.5 times.

The second run of `peak` was not planned. The first was far worse than the last ones on record, and only the older code on the same machines could show that no recent fix had done that.

### The stages of `peak`

Times are in ms, by each node's middle second from 20 s to 80 s. A stage's p50 is the typical slice, and its p99 the slowest hundredth.

| Stage | p50: half of the nodes | nine in ten | the last | p99: half of the nodes | nine in ten | the last |
|---|---|---|---|---|---|---|
| admission | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 250 |
| intake | 0.88 | 2.51 | 23 | 9.3 | 22 | 54 |
| propose | 25 | 49 | 341 | 104 | 198 | 700 |
| prepare | 24 | 42 | 53 | 69 | 129 | 202 |
| commit | 17.7 | 31 | 33 | 55 | 96 | 113 |
| certify | 15.4 | 25 | 29 | 45 | 73 | 83 |
| acknowledge | 3.6 | 7.4 | 12.8 | 15.4 | 34 | 73 |
| total | 95 | 175 | 397 | 209 | 395 | 751 |
| deliver | 5.7 | 8.9 | 12.6 | 22 | 33 | 54 |
| peer-inbox | 0.71 | 3.2 | 26 | 15.0 | 63 | 465 |
| peer-send | 0.44 | 1.04 | 1.79 | 6.3 | 19.0 | 34 |
| sync | 1.99 | 8.1 | 50 | 10.9 | 51 | 172 |

### What the machines did

Figures are cores out of four, unless the row says otherwise. The other programs are almost wholly the tunnel. Waiting is summed over threads, so it overlaps the other rows.

|  | Nodes: half | nine in ten | the last | Clients: half | nine in ten | the last |
|---|---|---|---|---|---|---|
| Idle | 1.02 | 1.27 | 1.52 | 0.51 | 0.78 | 0.93 |
| Java computes | 1.45 | 1.63 | 1.92 | 1.76 | 1.87 | 1.93 |
| Java waits for a core | 2.35 | 2.90 | 3.4 | 2.24 | 2.62 | 2.73 |
| Other programs and the kernel's threads compute | 1.20 | 1.33 | 1.38 | 1.39 | 1.46 | 1.50 |
| Replicas compute | 0.30 | 0.33 | 0.43 | 0.00 | 0.00 | 0.00 |
| Replicas wait for a core | 0.37 | 0.45 | 0.52 | 0.00 | 0.00 | 0.00 |
| Sent, MB/s | 92 | 130 | 168 | 18.9 | 21 | 27 |
| The disk is busy, % | 14.1 | 16.9 | 19.2 | 0.28 | 0.52 | 1.17 |
| The host takes | 0.38 | 1.39 | 1.92 | 0.41 | 0.63 | 1.50 |
| Written, MB/s | 72 | 89 | 99 | 0.02 | 2.04 | 3.2 |

### Why the last were last

| Node | p99 in ms | Longest stage | The host takes | Replicas compute | Replicas wait for a core | Sent, MB/s | The disk is busy, % |
|---|---|---|---|---|---|---|---|
| 50 | 751 | propose | 1.92 | 0.28 | 0.51 | 0.91 | 8.3 |
| 46 | 498 | admission | 0.17 | 0.34 | 0.39 | 118 | 14.8 |
| 6 | 465 | propose | 1.38 | 0.27 | 0.37 | 21 | 13.8 |
| 48 | 412 | propose | 1.39 | 0.31 | 0.50 | 64 | 11.4 |
| 3 | 399 | propose | 1.53 | 0.28 | 0.41 | 82 | 13.1 |
| 45 | 395 | propose | 0.21 | 0.33 | 0.40 | 96 | 14.1 |
| The others' mean | 207 |  | 0.49 | 0.30 | 0.35 | 88 | 14.4 |
| Correlation with the rank |  |  | 0.45 | 0.17 | 0.53 | -0.11 | -0.29 |

- **A slower machine.** The hosts took 30 of the nodes' 224 cores, and unevenly. Four of the six slowest nodes had lost 1.4 cores or more. Node 50 had lost 1.9. It stepped down, fell behind, fetched 1.2 GB, was current
  for 0.9 s, and stepped down again. So being late made its messages dearer.
- **Waiting for others.** Nodes 45 and 46 had calm hosts. They waited for their leaders, and for admission.
- **Admission made the seconds.** Seventeen nodes had seconds whose p99 was above 1.5 s. For fourteen of them the longest stage of the worst such second was admission, at up to 8.1 s, while a typical slice was through consensus in 0.1 to 0.4 s.
  Most of those seconds came in the 25 s after the load had risen, when the compilers were still at work.
- **The clients' machines were the fullest.** They had half a core idle, and in every second one of their threads had no rest. The nodes timed a p99 of 0.2 s where the publishers saw 3.9 s and the subscribers 8.7 s. Admission explains part
  of that. How the rest divides between the nodes' sockets and the clients' threads was not measured. A client took 155 us and allocated 31 KB for a message and its four deliveries.
- **Not the disk, and not the replica's own work.** Disks were busy a seventh of the time. A replica's thread ran 0.30 of the time, and waited 0.37 for a core.

### The freezes

With two members frozen, each group needs all five others, so its slowest machine sets its pace. From 100 s to 135 s half of the nodes had a p50 of 0.5 s. One in ten had a p50 of more than 2 s at admission.
After their return, a subscriber still waited up to 17 s for a partition's next message. Half of the publishers of a frozen member had moved after 0.45 s, and the last after 3.8 s.

### What follows from it

1. The machines were a quarter idle while their threads waited 2.35 cores for a core. A node woke its threads 5,000 times a second, in bursts that come with each wave. A round of votes took 15 to 25 ms, of which the sync
   was 2. So fewer wake-ups, packets and hops between threads count for more here than fewer instructions, and a member should use fewer, larger processes.
2. The tail comes from our own rules for a late node and for admission. A busy host is the usual case on rented machines, so it is one of the cases to meet.
3. The client library is on the main job's path as much as the node is.

## After the first work on failures (41833d26b)

**The question.** On one machine, a freeze now costs a quarter of what it did. Do the new rules for admission and for late nodes also hold at the whole peak, on busy hosts? The layout and the method are the same.
The machines are other ones, but their hosts took much the same: 0.40 cores from the middle node and 2.1 from the worst, against 0.38 and 1.9. A run of 073fec630 on them was begun, and given up for lack of time.

| | Acknowledgement p99 | Delivery p50 | p99 | Failed | Changes of leader | Java's CPU for a message, in one member |
|---|---|---|---|---|---|---|
| The limit | | 6 ms | | 0 | 0 | 14 us |
| `peak`, before | 3.9 s | 194 ms | 8.7 s | 0 | 1,325 | 49 us |
| `peak`, after | 1.2 s | 164 ms | **24 s** | 0 | 1,238 | 49 us |
| `pause`, before | infinite | 305 ms | infinite | 362,668 | 2,844 | 46 us |
| `pause`, after | 16.5 s | 212 ms | 32 s | 0 | 1,511 | 45 us |

Neither run had a violation, and the logs were read back. In each, subscribers fell behind by more than the workload's retention, and were shown a gap: 30,649 deliveries in `peak`, and 26,065 in `pause`. The earlier runs had none.

The stages of `peak`, in ms, by each node's middle second:

| Stage | p50: half of the nodes | nine in ten | the last | p99: half of the nodes | nine in ten | the last |
|---|---|---|---|---|---|---|
| admission | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| intake | 0.69 | 1.38 | 4.2 | 6.6 | 15.1 | 39 |
| propose | 19.2 | 33 | 80 | 69 | 152 | 274 |
| prepare | 16.1 | 36 | 54 | 43 | 109 | 182 |
| commit | 10.9 | 25 | 26 | 34 | 78 | 111 |
| certify | 9.3 | 21 | 25 | 26 | 66 | 81 |
| acknowledge | 2.04 | 6.2 | 10.9 | 10.9 | 28 | 48 |
| total | 64 | 132 | 222 | 123 | 268 | 403 |
| deliver | 2.85 | 9.5 | 15.5 | 14.1 | 33 | 57 |
| peer-inbox | 0.52 | 3.7 | 6.0 | 8.3 | 48 | 94 |
| peer-send | 0.39 | 1.15 | 1.30 | 5.2 | 18.3 | 30 |
| sync | 1.66 | 10.1 | 15.5 | 8.9 | 62 | 95 |

What the machines did, in cores out of four:

|  | Nodes: half | nine in ten | the last | Clients: half | nine in ten | the last |
|---|---|---|---|---|---|---|
| Idle | 1.04 | 1.41 | 1.54 | 0.38 | 0.75 | 0.93 |
| Java computes | 1.43 | 1.55 | 1.71 | 1.83 | 1.89 | 1.98 |
| Java waits for a core | 2.14 | 2.62 | 3.1 | 2.24 | 2.57 | 2.93 |
| Other programs and the kernel's threads compute | 1.19 | 1.29 | 1.34 | 1.36 | 1.41 | 1.48 |
| Replicas compute | 0.30 | 0.31 | 0.34 | 0.00 | 0.00 | 0.00 |
| Replicas wait for a core | 0.34 | 0.41 | 0.46 | 0.00 | 0.00 | 0.00 |
| Sent, MB/s | 85 | 124 | 173 | 18.0 | 22 | 26 |
| The disk is busy, % | 14.6 | 18.1 | 22 | 0.37 | 0.62 | 1.11 |
| The host takes | 0.40 | 1.40 | 2.06 | 0.46 | 0.78 | 1.06 |
| Written, MB/s | 81 | 89 | 102 | 0.02 | 1.01 | 1.65 |

The nodes that were last:

| Node | p99 in ms | Longest stage | The host takes | Replicas compute | Replicas wait for a core | Sent, MB/s | The disk is busy, % |
|---|---|---|---|---|---|---|---|
| 39 | 403 | propose | 2.06 | 0.26 | 0.46 | 24 | 11.6 |
| 34 | 399 | propose | 2.00 | 0.25 | 0.38 | 3.6 | 11.9 |
| 37 | 372 | propose | 1.72 | 0.27 | 0.45 | 42 | 12.1 |
| 33 | 341 | propose | 1.95 | 0.25 | 0.41 | 61 | 14.5 |
| 40 | 279 | propose | 0.40 | 0.31 | 0.38 | 124 | 13.3 |
| 35 | 268 | propose | 0.75 | 0.30 | 0.34 | 111 | 14.0 |
| The others' mean | 137 |  | 0.37 | 0.29 | 0.32 | 89 | 15.2 |
| Correlation with the rank |  |  | 0.61 | 0.02 | 0.53 | -0.33 | -0.18 |

- **Publishing is better.** No node's middle second waits for admission any more. With one member frozen, the other traffic's p99 was 2.4 s, against 17.7. Two frozen members still left a backlog that had not cleared 32 s after their return.
- **The delivery's p99 is worse, and its cause is not proven.** Most partitions improved: the worst delivery of nine in ten was under 5.6 s, against 9.1. Three topics of 400 had deliveries above 25 s. The worst of them was the worst or the second in the two earlier runs too.
  The threads that read backlogs hardly waited for a core, so their new low priority is not the cause. The clients' machines were fuller than before, with 0.38 of a core idle, and a client took 162 us for a message against 155.
  So the likeliest cause is a subscriber of a busy topic on a client thread that has no rest. Whether the slim frames, or the subscriber's wider window, made that worse is open.
- **The last nodes were last because of their hosts,** which took 1.7 to 2.1 cores from the four slowest.
- **What stands in the way.** With these load machines the delivery's p99 probably measures the clients. The next run needs more of them, and the delay of each subscriber in the report. A busy host still changes over a thousand leaders.

## On three machines of 8 cores for each member

**The question.** The runs above had eight small machines for each member, whose threads waited for cores, and load machines that were full. One machine cannot show whether fewer and larger nodes, with two groups each, carry the whole peak
on their disks, with all 17,200 clients. Nor can it show whether the new rules for slow members and for busy subscribers hold on busy hosts. The target is a p99 of 60 ms, and 1 s with members frozen.
The nodes get 21 machines of 8 cores, and the clients 16. If that holds, 14 of the 21 are tried.

**Method.** Commit 0433b73d7, otherwise as above. Each node had a heap of 7 GB for each group, touched at its start, and `diskMibPerSecond` at 150, so that it wrote each batch once. The load processes had the compiler's usual trap limits.
Each row is one run, in this order, on the same machines. No run had a violation, and every acknowledged message was delivered.

| Run | Groups in a node | Delivery p50 | p99 | Failed | Changes of leader | The host takes, of 8 cores: from the middle node, and the middle load machine |
|---|---|---|---|---|---|---|
| `peak` | 2 | 8.1 s | infinite | 658,284 | 4,447 | 0.86 and 2.2 |
| `peak` at half | 2 | 453 ms | 3.8 s | 0 | 4,401 | 0.50 and 1.8 |
| `peak` at half | 1 | 120 ms | 336 ms | 0 | 1,888 | 0.23 and 0.93 |
| `peak` at half, with 073fec630 | 1 | 103 ms | 342 ms | 0 | 1,761 | 0.42 and 0.48 |
| `peak` | 1 | 3.8 s | infinite | 287,760 | 6,906 | 0.21 and 0.57 |
| `pause` at half | 1 | 479 ms | 68 s | 138,935 | 12,209 | 0.21 and 0.63 |

A run of `pause` at the whole rate with two groups was stopped after the first row, and two machines for each member were not tried.

**The answer is no.** Three such machines do not carry the whole peak. At half of it, today's code is no faster than 073fec630, and does not recover from a freeze. These are the stages of the fifth row, in ms, and what its machines did, in cores:

| Stage | p50: half of the nodes | nine in ten | the last | p99: half of the nodes | nine in ten | the last |
|---|---|---|---|---|---|---|
| admission | 1,006 | 1,724 | 2,163 | 3,809 | 5,063 | 6,029 |
| intake | 0.72 | 1.28 | 2.30 | 5.7 | 13.5 | 17.5 |
| propose | 82 | 132 | 181 | 690 | 872 | 1,339 |
| prepare | 57 | 62 | 69 | 315 | 346 | 458 |
| commit | 44 | 47 | 51 | 132 | 145 | 152 |
| certify | 37 | 40 | 41 | 104 | 114 | 117 |
| acknowledge | 2.08 | 3.9 | 5.3 | 8.6 | 16.4 | 19.5 |
| total | 1,401 | 2,228 | 2,564 | 4,153 | 5,751 | 6,701 |
| deliver | 3.4 | 7.5 | 7.8 | 14.6 | 26 | 29 |
| peer-inbox | 0.42 | 1.63 | 2.62 | 8.5 | 24 | 29 |
| peer-send | 0.18 | 0.38 | 0.53 | 6.6 | 67 | 193 |
| sync | 1.94 | 5.8 | 6.7 | 11.4 | 28 | 38 |

|  | Nodes: half | nine in ten | the last | Clients: half | nine in ten | the last |
|---|---|---|---|---|---|---|
| Idle | 3.1 | 3.5 | 3.8 | 3.7 | 4.1 | 4.2 |
| Java computes | 2.71 | 2.91 | 3.1 | 2.37 | 2.79 | 2.80 |
| Java waits for a core | 1.17 | 2.00 | 2.10 | 1.05 | 2.10 | 2.64 |
| Other programs and the kernel's threads compute | 2.25 | 2.66 | 2.83 | 2.01 | 2.81 | 2.94 |
| Replicas compute | 0.49 | 0.57 | 0.63 | 0.00 | 0.00 | 0.00 |
| Replicas wait for a core | 0.14 | 0.22 | 0.23 | 0.00 | 0.00 | 0.00 |
| Sent, MB/s | 179 | 208 | 225 | 19.9 | 21 | 21 |
| The disk is busy, % | 16.5 | 23 | 26 | 0.31 | 0.60 | 0.74 |
| The host takes | 0.21 | 0.90 | 1.53 | 0.57 | 1.08 | 1.08 |
| Written, MB/s | 91 | 101 | 102 | 1.42 | 1.93 | 2.22 |

- **The network is the limit here, and not the node.** Three cores of eight were idle, and a replica ran half of the time. A vote waited under a millisecond in a node and 2 ms for its sync, yet a round took 37 to 57 ms. Under load, TCP's own round trip was
  27 to 48 ms in the middle and 90 to 200 ms for one connection in ten, against 2 ms when idle. One thread of the tunnel took up to nine tenths of a core. Those were sampled during the stopped run. So a machine passes about 180 MB a second, however many cores it has.
- **Two groups were much worse than one,** probably because they double the packets. The hosts also took twice as much in those two runs, so this is no clean comparison. It is still a reason not to make groups the default.
- **Our controls feed on delay that all links share.** At half the rate and with no fault, leaders were accused of keeping slices waiting for 0.35 to 1.5 s. With two groups, the busiest subscribers changed their member about 50 times in 80 s, though their own tail came from upstream.
  One frozen member raised the p99 from 0.8 s to 6 s, and after its return the p99 rose to 70 s and stayed there. No rig on one machine has a link that slows down under load, so none has shown this.
- **Bytes count more than instructions.** A member sends 2.4 to 2.9 KB for a message of 1 KB. One of those is the relay from the home to the leader.

**What to try next.** Give the rig on one machine a narrow, shared link for each member, with a queue, and make `pause` recover there. [That rig now exists](narrow-lines.md). Then cut the bytes and packets that a member sends.
The cure for a busy subscriber on a full thread was not judged at the whole peak, since admission hid it. The eight small machines of the earlier runs were not run again.
