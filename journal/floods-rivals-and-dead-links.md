# Floods, rival batches and dead links

Three faults still cost seconds after the client, admission and the measure of leaders had been rebuilt. [The control loops](../docs/reference/controls.md#dead-links) have the rules that came of this.

All figures are from [stories](../docs/internals/stories.md), one seed each: the worst delay, and the worst p99 once the fault has settled, in ms. The calm p99 is 60 to 67. Two of the rig's prices were mended
during this work, so rows marked † overstate what history and busy clients cost. A p99 over 5 s moves by about 10 ms with any change at all.

## Two members that spam

Each sends 200 volleys a second of well-signed demands and questions, and every 2 s a wave of badly signed messages. The target is 1,500 and 1.5 times.

| Tried | Worst | p99 |
|---|---|---|
| Before: a lane is not read for 0.2 s after each bad message † | 2,976 | 610 |
| The well-signed half alone | 459 | 185 |
| The same, with the spammers' word as leaders ignored † | 339 | 263 |
| The same, and their questions too † | 281 | 130 |
| A peer that is 100 bad messages ahead is ignored for 20 s † | 22,415 | 14,316 |
| And a node that no quorum hears says that it is cut off | 2,104 | 92 |
| And what the peer has waiting in its inboxes is dropped | 1,123 | 87 to 99 |

**The seconds came from our own defence.** The short pauses left the spammers leading partitions and serving clients, and stalled both at every wave. A member that is plainly down costs less than one that is
down for a sixth of the time. The long-run bound is what it was, five wasted checks a second. A few bad messages, as a bug might cause, now cost their sender nothing.

The 22 s were publishers at home with an ignored node, which went on calling itself current. Their first hedge went to the other spammer, and after that they backed off.
A liar need not say that it is cut off, so the client must cope without that too. The 2,104 ms were a full inbox, which kept the spammer alive for another second.

We first stopped *reading* from such a peer. TCP then gave the connections up after 10 s, and the rest of the flood waited in the sockets to earn the next penalty. Dropping frames needs no timer and leaves nothing behind.
A fixed 20 s was not enough either. With 25 s of spam, the spammers' return cost 1,958 and 1,331. Inspecting a sample, and starting the 20 s again at each bad one, gives 1,121 and 98.

On real machines, at the small size and in one run each, the worst delay under spam fell from 8.8 s to 2.8 s, before the sample was added. That still misses the target. It all falls in the first 5 s, and begins
before the first bad message, in the well-signed flood. From 7 s in, each second's p99 was 110 to 370 ms.

**Not solved.** A spammer that signs everything well is never ignored. It costs each node 0.8 of a core and triples the p99, though no message takes half a second. Its rates are those of an honest peer in a
failover or a rebuild, so a budget tight enough to matter would also slow those, and liars can make honest peers spend theirs. The table shows that no single kind of demand is to blame.

## Two leaders that equivocate

The target is the same.

| Tried | Worst | p99 |
|---|---|---|
| Before † | 1,568 | 492 |
| Evidence sentences its culprit, and batches of an unfit leader are fetched without waiting † | 1,720 | 129 |
| And homes keep their slices from a sentenced leader | 1,538 | 89 |
| And only a batch that a quorum has prepared earns the long wait for its certificate | 551 | 87 |
| The last, with slices sent to the liar again | 563 | 204 |
| The last, fetching only at the node's own heartbeat | 499 | 94 |

The time went into waiting. A deceived replica held the rival batch, and so gave its certificate 0.4 s to arrive, though it never could. Only then did it fetch the truth and see the lie. And just two replicas
are deceived at a time, who are too few to shun a leader: every node held signed evidence within 0.7 s, and no rule used it. A node keeps one case for each key and offence, so evidence brings one sentence.
When the liar returns, the deceived accuse it as before.

**On real machines the worst delay did not fall:** 5.1 s before, and 5.2 s after. A real liar pays for making up its rival batches, and one of the two ran out of CPU. Slices waited up to 4.2 s for admission
at that node, and its publishers stayed with it for 6 s. Stories charge nothing for a lie, so they cannot show this. It is the case of a home that is slow and still answers.

## Two members unheard by two others

The target is 1,000 and 3 times. No leader may change.

| Tried | Worst | p99 |
|---|---|---|
| Before † | 721 | 367 |
| Slices go through a third member, and the deaf fetch without waiting † | 653 | 216 |
| The same, with the mended prices | 535 | 139 |
| The same, fetching only at the node's own heartbeat | 545 | 161 |
| As merged with the other controls | 688 | 179 |

The members that a late slice was shown to already passed it on, but only if it was next in line, so a busy publisher moved one slice for each round trip. They now pass on what follows it too.
A liar's app can still orphan such slices at the leader, where they count against the honest member that passed them on, so their bytes are bounded.

**On real machines the target is still missed.** In one run each, the worst delay fell from 20 s to 7.1 s. Before, slices waited up to 5.8 s between the unheard homes and their leaders. Now they mostly wait under 1 s
there, but up to 2.7 s for admission, at every node in turn, and about 3,000 leaders changed. Our guess, not tested, is that slices that take the long way hold a node's credits, and so look like an overload.

Two other ways were rejected on paper.

- **A node that cannot hear two members sends its clients elsewhere.** Two liars could fall silent towards two honest nodes each, stay below f + 1 accusers, and close four of the five honest homes.
- **Forwarding proposals and votes.** Proposals would need signatures, and every message a second path. Fetching certified ranges exists already, proves itself, and costs one heartbeat.
