# Tags in place of signatures

## The problem

At the peak a publisher sends 17 messages a second, so nearly every message is a request of its own, with its own
signature. Home and leader each checked it, at about 50 us a time: 100 us a message, where all seven brokers together can
afford about 220. Followers already checked an HMAC tag instead.

A tag convinces only the node that it is for. Once home and leader take tags too, an app can put a bad signature under
tags that only they accept (Aardvark's attack). The leader's batch then finds no quorum, and an honest leader looks dead.
The rules that deal with this are under "Bad signatures" in [tuning.md](../docs/reference/tuning.md#bad-signatures).

## Who checks signatures

One run, with a patch that switched the rule every 5 s, so that all three met the same machine: `peak.yaml` at
`--scale 0.1 --client-scale 0.1 --share-verification`, which is 25,000 msg/s at 16 a second for each publisher. Ten seconds
of each, after 26 s of warm-up. Builds were running on the machine. The first row was the rule up to commit 0d1a00a, and
is still what a suspected member's apps get. The last is what `checksSignatures` costs.

| Who checks every signature | Cores, all brokers | Delivery p50 | p99, median second | p99, worst second |
|---|---|---|---|---|
| Home and leader | 15.0 | 22 ms | 53 ms | 79 ms |
| **Nobody, until a doubt** | **12.1** | **20 ms** | **38 ms** | **45 ms** |
| Every replica | 17.5 | 54 ms | 131 ms | 171 ms |

Checking on complaint saves about 115 us a message. The first row includes a hop to another thread that the old code did
not make. In the last, requests probably held more slices, as a publisher spaces them out when acknowledgements slow down.

A tag costs 0.5 to 0.8 us with cold caches and 15,000 apps. We expected a keyed `Mac` for each app to beat keying one anew
for each slice. It did not (0.6 to 1.0 us): its state is spread over many more cache lines than a key is. In a profile at
12,500 msg/s the whole inspection of a slice, finding its app included, took about 2 us on each node.

What is left is the first meeting with an app: a signature check and an X25519 agreement in Java, on each node. While
15,200 publishers were still appearing, that took 0.8 cores in all. The native provider has no X25519.

## Under attack

`workloads/tags.yaml` at `--scale 0.05 --client-scale 0.2 --share-verification`: 12,500 msg/s, two liars, 15 s of each
fault, one run. Nothing failed, and the checker found no violation. Before the faults each second's p99 was 26 to 44 ms.

| Fault | Fired | First second: p99, worst | Later seconds' p99 | Leader changes |
|---|---|---|---|---|
| `strip_tags` | 89,424 | 62 ms, 89 ms | 33 to 49 ms | 0 |
| `partial_tags` | 21,649 | 121 ms, 635 ms | 26 to 49 ms | 0 |
| `forge` | 1,730,978 | 401 ms, 721 ms | 123 ms, then 46 to 87 ms | about 1,780; the liars led 1,714 partitions |

## What we tried, and what was wrong with it

- **No signature check on the replica's thread.** A home need not check its own late slice, we thought: the 2f others
  that it shows the slice to do, and they are enough to replace a leader. One seed in 1,500 found the hole. Replicas in
  different views disagreed on whether the leader was down, so one was never sent a copy to check, never complained, and
  was needed for the quorum. Now a replica checks one of its own before it blames, 50 a second for each member's apps.
- **Rejecting a peer that passes on too many bad signatures.** A rejected peer is shunned, and an honest home passes bad
  slices on for a whole round trip, so a fast rogue app could have had it shunned. Now no verdict depends on a peer's
  budget. The checks run beside the network threads, only that peer's lane waits for them, and each bad signature pauses
  the lane for twenty times its cost.
- **Not checking a member's slices for a while after a bad one.** An honest leader's next proposal would have been refused,
  and the leader deposed. The rest of the same message is all that can safely be skipped.
- **The ordinary renewal** waits until a view is a second old. A second lying member that struck right after the first held
  a partition for 1.44 s in the simulator. A partition may now be renewed at once six times in a row, then once in 10 s.
- **Followers that suspect.** Refusing a good tag that the leader took only leaves its batch stuck. Suspicion changes what
  a node takes as home and as leader, and nothing else.

## What remains

- Proof of malice cannot be passed on, since only the tag's owner can check it. An app that gives one leader at a time a
  good tag interrupts each leader's partitions once an hour, and not all of them once.
- A leader cannot see that the followers' tags are wrong. A flood of well-signed slices without them costs each follower a
  signature check for each request, on the lane from an honest leader, and only admission at the home bounds that. A lying
  home has no such bound. Followers could report the cost to the leader, but f + 1 reports are needed to believe it, and
  an app can spare all but f.

## Found in review

Reading the code as an attacker found three ways to get an honest leader blamed that no seed had. `FalseBlameTest` has each.

- The inspector takes one proof of malice an hour for each member, and the replica ignored Doubts from a peer whose messages it had
  rejected. So a liar could spend the proof itself, and its app's bad slice stayed queued: an honest message behind it took 1.5 s and
  a change of leader. The replica now acts on proof whoever brings it.
- The replica refused a suspect's unchecked slices for a minute, and the inspector suspected for an hour. A slice parked for longer,
  such as one for a topic yet to be created, got through with the same effect. There is now one record of suspicion, the inspector's.
- A slice that waited at its home for its own predecessor was timed against the leader. With eight such publishers an honest home
  accused an honest leader of being slow, which two liars could have made a shunning. Only the slice that was logged is timed now.
