# An overload in which moving gains nothing

**Problem.** In `tools/fault-run overload` the rate sank from 150,000 messages a second to under 100,000, a thousand leaders changed, and 3,000 clients moved. Nobody knew why, and twice the capacity had never been offered.
`tools/fault-course` now prints a run's course over time, and `overload-twice` offers 300,000 a second for 30 s. This page also has the freezes, the liars and the distant members, with their timelines. [The probes](overload-and-freezes-probes.patch) are beside it.

The *calm machine* has 32 cores, with pinned nodes. The *lane* is 16 cores that all processes share, on a busy machine, at 0.4 of the rate. All data was in memory. No run had a violation, and no log was read back.

## Results

The calm machine first touched 100 GB of its memory. Each figure is one run. *Before* is c99def22f. *After* has all that this page describes, and also that day's other work on late nodes and on speed, so the pair does not say what gained what.

| | Before | After | Target |
|---|---|---|---|
| `overload-twice`: thousands acknowledged a second, from the third second on | 104 to 174, and 133 on average | 169 to 237, and 199 on average | 90% of capacity |
| The same in steps of 4 s | 147 133 127 123 119 140 137 | 207 198 203 195 200 196 198 | |
| Publishes that were not accepted within 15 s | 2.03 million | 1.08 million | |
| Clients that left a member as slow meanwhile; changes of leader | 1,011; 0 | 12; 0 | |
| The backlog is gone | 25 s after the overload, when the run had ended | 17 s after it | |
| Seconds that the machine waited for its host | 76 | 8 | |
| `spam`: the slowest; the worst second's p99 | 881; 668 ms | 1,180; 477 ms | 600 |
| `pause-long`, one frozen; its return | 299; 257 ms, in an earlier run | 375; 365 ms | 300 |
| Two frozen; their return | 399; 305 ms, in an earlier run | 688; 422 ms | 300 |

The rate no longer sinks, and with touched memory no leader changes. But 300,000 is now only one and a half times what is carried, and the generator's cores were full. The backlog drains at 130,000 to 170,000 a second, since only the busiest publishers have one. About 260 clients move then.

**`pause-long` was worse, and why is not known.** Other traffic's p99 doubled too, and the clients waited a quarter longer for their cores. That run had no probes. The grace for a late pong is one suspect: a client that started in a crowd may keep it for a minute, and then depends on a standby's notice.
Three pairs, with and without the grace, are the next step. `spam` gained nothing that one pair can show.

## Why the rate sank

These four runs were made in this order on one fresh machine. Two had a switch that keeps a publisher from hedging while its member answers. Rates are thousands a second, in steps of 4 s from the start of the overload.

| Run | Acknowledged | The disk thread, in % of a core | Changes of leader |
|---|---|---|---|
| `overload` | 48 95 80 88 87 84 104 95 | 39 59 52 54 51 49 39 46 | 3,125 |
| The same without hedges | 122 138 137 119 120 121 119 108 | 21 22 21 19 19 18 19 34 | 875 |
| `overload-twice` | 153 182 170 159 107 127 116 130 | 23 23 23 26 57 44 57 44 | 1,873 |
| The same without hedges | 162 194 178 175 173 163 167 142 | 25 25 23 23 23 20 22 31 | 0 |

**The first cause is the machine.** The rate falls just when a write starts to cost two or three times the CPU, and a sync takes 30 to 50 ms in place of 4. That comes later in each run, and the first had it throughout, while the machine waited 183 s for its host.
Seven members write over a gigabyte a second into memory. So the likeliest reason is memory that the virtual machine touches for the first time. Every change of leader came after that point, when one member's syncs were slower than the others'.
Earlier comparisons in turn therefore favoured whichever build ran second.

**The second cause is ours.** While the disks were equally quick, hedges cost 6 to 9%. With them, answering copies from the log took up to 0.54 of a core at each node, and the backlog outlasted the run.

*Wrong guess:* that the hedges lose, and that clients move because too many in a row were needed. A probe on the lane showed that 8,500 of 13,700 hedges won, and that three moves in four followed two clear wins.
A node's own apps waited 3.4 s for admission, and other members' apps 0.1 to 0.6 s, since each member has credits of its own at each node. So moving did pay, for the one who moved.

| Option | Result |
|---|---|
| A budget in the client, in which ten acknowledgements earn a hedge | Not built. There were 690 hedges a second, beside some 80,000 acknowledged messages, so it would hardly bind. The patience already allows only one at a time. |
| Credits that follow each app from node to node | Not built, for [the earlier reasons](turns-credits-and-first-messages.md#admission). A node cannot see what an app has waiting elsewhere, and that is what matters here. |
| One line and one sum of credits for all members at a node | Not built. A liar's stuck slices would then block all, so each member would need its own limit again. |
| **In an overload, another member's apps wait as long as the node's own, up to a second** | Chosen. It takes the gain away without any history. It holds only while the member's credits have been short for a while, so a lone flood delays no guest. |
| **A copy that is logged while it waits is dropped** | Chosen with it. Each won hedge had left a copy at the home, which later took credits and a read of the log. |

| 120,000 a second for 20 s on the lane, one pair | Before | With both |
|---|---|---|
| Acknowledged, in steps of 3 s | 70 85 81 72 82 84 84 | 79 91 95 85 93 95 99 |
| Hedges that were judged; won | 13,173; 8,021 | 5,851; 2,107 |
| Publishers that moved for a win | 377 | 38 |
| Publishes that were not accepted within 8 s | 106,651 | 54,560 |

The two changes were not measured apart. In the story `bare-quorum`, where a third of the traffic are guests in an overload, the rule for guests made no clear difference: 7,064 and 8,125 ms with it, and 7,474 and 7,516 without, on two seeds.

## When the nodes are short of CPU

In the runs above, pongs came in time. So a story gave each node one core, and offered 28,000 messages a second for 12 s, where about 17,000 fit. It is in the probes' patch, and its costs are simulated.
Pongs then took 0.1 to 2 s, so clients took their members for silent. Silence is free: a publisher sent a copy of every slice, moved when the standby answered first, forgot its patience with the move, and began again.

| With the two changes above | Acknowledged a second, in steps of 4 s | Moves | The slowest message |
|---|---|---|---|
| As it was | 8,620; 8,620; 8,590 | 500 | 23.4 s |
| A standby stops acknowledging when its hedge is settled, and not 10 s later | 8,820; 8,820; 9,365 | 480 | 22.1 s |
| **A late pong gives the next four times as long** | 10,175; 10,575; 12,130 | 10 | 21.1 s |
| Both | 10,735; 13,840; 15,540 | 26 | 18.3 s |
| No hedge at all, as a bound | 13,960; 16,700; 19,590 | 14 | 15.7 s |

So this is where a budget belongs, though the first design had left silence free. The grace is kept apart from the patience, or a liar could lengthen that by answering pings late. A real freeze is still left on a standby's notice, which the grace does not delay.

**The release of a standby was taken out again** ([the patch](releasing-a-standby.patch)). With it, `OverloadTest` left a backlog of 33.2% where 33% is allowed, with or without the grace. Why was not found. The results above were measured with it.

In an earlier form of the story, three variants did no better: to keep the patience across a move, to count only the late pongs of the member in use, and to go to 4 s at once.
**The rest is missed:** the first seconds carry under three quarters of the bound, since each client must be wrong once. The thread that serves clients is the limit there, and it gets only a third of the core.

## The freeze

On the calm machine, with 17,200 clients. Times are in ms after the freeze, as the first, the median, nine in ten, and the last.

| Two frozen | Told by a standby | Pinged that standby | Moved | The slowest delivery |
|---|---|---|---|---|
| Before | 58, 82, 96, 127 | 87, 132, 204, 339 | 92, 147, 208, 347 | 399 |
| With one more sample of the round trip, 3 to 6 s after the start | 56, 78, 97, 130 | 85, 127, 193, 295 | 96, 160, 217, 303 | 449 |

A client gives its home 25 ms and a round trip for its pong. One that asks no questions knew that round trip only from its handshake, which had taken over 100 ms in the crowd at the start.
One more sample did little, probably because it fell in that crowd too. So the client now pings up to six times, ever more rarely, until the home proves to be near. That replaced the sample that only prepared publishers took.

On the lane, with 7,200 clients and those pings, the last client of one frozen member had moved after 225 ms, and the slowest message took 239. With two frozen it took 680 ms, on cores that had no rest.

*Wrong guess:* that the standby's pong was the cost. It adds 3 to 33 ms, so it stays.

**A new client** gave a frozen home a second to greet it. It now dials a second member after 0.25 s, as any other client would, and names its home to it. If that member misses the home, it takes over at once.

| Option | Result |
|---|---|
| Take whoever greets first | A home that took 450 ms lost its client, and cold JVMs take that long. |
| Close the handshakes that lose, as before | A slow start then cost a fourth handshake. They now stay as standbys. |
| Have a busy node give a sign of life before its handshake | TLS has no such message that older clients would bear. |

If the second member is frozen too, the third is dialled after 3.25 s, where it was 3.

## Liars that spam

On the lane, the liars were ignored 0.1 s after their first lie, and given up only 0.5 s after that. Their peers waited for a silence that they were causing themselves, and the flood had stretched the allowance for it. The slowest message took 1,892 ms.
A node now misses a peer as soon as it ignores it, and the next such run took 1,090 ms. The calm machine did not confirm that gain.
In the story `spam`, the p99 of the first 5 s fell from about 620 ms to 427, and the slowest message from 916 or 985 to 835. Other changes lie between those runs.

## What was taken out again

Three of the client's changes above are not in the product: the [quicker second handshake](a-quicker-second-handshake.patch), and [the grace for a pong with the further samples of the round trip](a-grace-for-pongs-and-more-samples.patch). With them three checks failed, and the last run of `pause-long` was worse than before. No run on real processes has been made without them.

| Taken out | `clocksThatStayFarApartBreakNothing` | `bare-quorum` within 5 s | `spam`, seeds 2 to 5 |
|---|---|---|---|
| Nothing | fails | fails | fails |
| The grace | fails | fails | fails |
| The new rules of admission | fails | passes | passes |
| The samples | fails | fails | fails |
| The grace and the samples | fails | fails | fails |
| The second handshake | passes | passes | fails |
| **All three** | passes | passes | passes |
| All three, the new rules of admission, and the missing of a flooder | passes | passes | passes |

This is no cure. The first check meets the open bug CLIENT-611 when the timing shifts, and the two stories lie within a few percent of their limits, so any change may tip them. Their causes must be mended before the patches can come back: the fencing after clocks step back, the busiest publisher's wait for admission, and the slow seconds with two members ignored.

## The misses

- **`wan`**, on the lane: 938 ms with one frozen and 979 with two, against a calm p99 of 200. The leader is doubted after 220 to 320 ms and given up after 350. The two rounds of the view change take 160 to 240, and the slice's own way 250 to 350 with a bare quorum.
  The detector subtracts a peer's round trip, and then allows three more. Without those it would gain about 130 ms, which was not tried. The rest is distance, so 600 ms needs a round less too.
- **`equivocate`**, on the lane: 865 ms for most, and 1,327 for one partition. The liars are given up after 310 ms, on the evidence. Their partitions have open locks, so they take the long way, and started from 100 to over 240 ms later at about 3 in a millisecond.
  The one partition was in its ninth view, under an honest leader, and why it waited was not found.
- **The story `spam`** misses its p99 on seed 3: 105 ms against 103, and 114 before the grace. With two members ignored its median is 50 ms in place of 39, and single seconds range from 66 to 125. What makes those seconds was not found.
- **`flood`**, on the lane: the p99 of all traffic rose from 16 ms to 440 and 315 in the flood's first two seconds, and was then 30 to 60. No leader changed. That is much as before.
- **`slander`** is no miss. In 120 s of it on the lane no leader changed, and the slowest message took 164 ms. Its full ten minutes were not run.
- **Fewer controls.** There are two more: the guests' wait, and the missing of a flooder.
  Each kind of win in the client, and each rule of admission, has a test that fails without it, so none was deleted.
- **KB-20** stays. Its test allows 257 slices under way from the first round on, and a leader learns nothing before that round ends.

| A third look at KB-20 | Why it was not built |
|---|---|
| A window that grows with what f + 1 homes have under way | It passes the test, and needs no format. But one member whose many apps write to one partition would get 256 slices in a round, or 1,280 a second between sites 200 ms apart. |
| A window that doubles while rounds stay quick | It would end the harm on real machines. Checks take no time in the test, so that would still fail. |
| A window that doubles from 256 until a follower says that tags fail | It passes, and costs an honest burst a few rounds. It needs a new message at level 4, more than 2 MiB of waiting room for each pair, and lines behind the safety wall, which is full. This is the one to build. |
