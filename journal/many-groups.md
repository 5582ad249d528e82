# Many groups

## The problem

The formats named groups from the start, but only one had ever run. With a second, every group would have ordered a
governance log of its own, because each replica hosted partition 0. The rules are in [docs/reference/groups.md](../docs/reference/groups.md).
No alternative below was built: they were set aside by argument, and only the design chosen was measured.

## Spreading the log

| Option | Why not, or why |
|---|---|
| Every node reads from group 0 | Its connections grow with the exchange. |
| A tree, with a source that is judged and replaced | Needs timers and a notion of stale, and a liar can play just inside them. |
| **A tree, where each node asks several sources in a fixed rhythm** | No state. Heartbeats already tell peers who is ahead, so one informed node is enough for a group. |

Asking costs about 50 ms for each step down the tree, where pushing would cost a round trip. Only a new topic's first message waits for it.

`./tally simulate --costs --groups N`, seven members, one topic for each group, one run each. Bytes are messages between nodes, without TLS or TCP.

| Groups | Nodes | Most neighbours | Idle bytes/s sent, mean and most | Most messages/s | A new topic is on every disk after |
|---|---|---|---|---|---|
| 1 | 7 | 6 | 1,739; 1,778 | 31 | under 20 ms |
| 10 | 70 | 41 | 1,981; 2,088 | 44 | 180 ms |
| 142 | 994 | 41 | 2,005; 2,093 | 44 | 360 ms |

As real processes on one machine, each node with a heap of 512 MB, and each group with 20 topics, 40 clients and 10 messages a second. One run
each, beside builds, and the checker passed both. Sockets are counted over peers, parents, children, clients and listeners.

| Groups | Processes | Cores a node, mean and most | Memory, MB | Bytes/s sent | Sockets | Threads |
|---|---|---|---|---|---|---|
| 1 | 7 | 0.161; 0.164 | 263; 264 | 68,900; 72,000 | 71 to 80 | about 54 |
| 20 | 140 | 0.161; 0.173 | 268; 277 | 65,400; 78,900 | 78 to 116 | about 50 |

The 140 filled most of the machine's 32 cores, so their p99 was 317 ms against 118, and two partitions changed leader. Memory at 142 groups was
not measured. Throughput with several groups is in [runs-on-separate-machines.md](runs-on-separate-machines.md).

## Amnesia without a governance vote

A node that has lost its disk must tell a new partition from one that it once voted in. In group 0 it knows once it has
rejoined the governance log. A follower has no such moment, and catching up with its peers is not enough: it may have heard of a
topic first, voted for a lying leader's batch, and forgotten both before any honest peer knew of the topic.

Asking a quorum of group 0 would work, but makes every recovery depend on that group. Comparing the topic's date with the
node's start would make safety depend on clocks. Instead a node does not speak in a partition until a quorum of its own group
has stored its creation. That costs a heartbeat for each new topic, and one comparison for each vote. The same height solves a
second problem: a leader that put its newest governance height in every batch would stall all its partitions at each new topic,
until its voters had heard of it too.

## What members sign for a new group

The first idea was that each member signs only its own node, which takes one round. But a liar could then sign two keys, start
the group on one and log the other, and honest nodes would serve certificates that clients reject. So everyone signs the whole group.
The signatures also make the charter a proof by itself, of 1 to 2 KB. A receipt carries that, and needs no part of the governance log.

## Spreading a topic

`peak.yaml` has 400 topics whose traffic follows Zipf's law, so the busiest has 15% of it. On paper, a group that gets it and a
quarter of the rest has 36%, and four groups then carry under three times what one does. Spreading every topic would cost each publisher
a connection to every group. So it is chosen for each topic, and the benchmark chooses it for the few that are busy.

## What the storms found

900 seeds with three groups broke no promise of safety. One hung, because of the simulator: it withheld surveys from a restarted node
until a witness showed a counter that no peer had kept, although the node had since rejoined and needed no witness.

The storms missed a wasted view change. A leader proposed a new topic's first batch before the shared height had reached the
topic, so everyone rejected it. It came to light when a planted bug survived a test that expected view 0 in a healthy group.
