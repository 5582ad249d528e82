# An overload in which moving gains nothing

**Problem.** In `tools/fault-run overload` the rate sank from 150,000 messages a second to under 100,000, a thousand leaders changed, and 3,000 clients moved. Nobody knew why, and twice the capacity had never been offered.
`tools/fault-course` now prints a run's course over time, and `overload-twice` offers 300,000 a second for 30 s. This page also has the freezes, the liars and the distant members, with their timelines. [The probes](overload-and-freezes-probes.patch) are beside it.

The *calm machine* has 32 cores, with pinned nodes. The *lane* is 16 cores that all processes share, on a busy machine, at 0.4 of the rate. All data was in memory. No run had a violation, and no log was read back.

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

## The freeze

On the calm machine, with 17,200 clients. Times are in ms after the freeze, as the first, the median, nine in ten, and the last.

| Two frozen | Told by a standby | Pinged that standby | Moved | The slowest delivery |
|---|---|---|---|---|
| Before | 58, 82, 96, 127 | 87, 132, 204, 339 | 92, 147, 208, 347 | 399 |
| With one more sample of the round trip, 3 to 6 s after the start | 56, 78, 97, 130 | 85, 127, 193, 295 | 96, 160, 217, 303 | 449 |

A client gives its home 25 ms and a round trip for its pong. One that asks no questions knew that round trip only from its handshake, which had taken over 100 ms in the crowd at the start.
One more sample did little, probably because it fell in that crowd too. So the client now pings up to six times, ever more rarely, until the home proves to be near. That replaced the sample that only prepared publishers took.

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
A node now misses a peer as soon as it ignores it. In the story `spam`, the p99 of the first 5 s fell from about 620 ms to 427, and the slowest message from 916 or 985 to 835. Other changes lie between those runs.

## The misses

- **`wan`**, on the lane: 938 ms with one frozen and 979 with two, against a calm p99 of 200. The leader is doubted after 220 to 320 ms and given up after 350. The two rounds of the view change take 160 to 240, and the slice's own way 250 to 350 with a bare quorum.
  The detector subtracts a peer's round trip, and then allows three more. Without those it would gain about 130 ms, which was not tried. The rest is distance, so 600 ms needs a round less too.
- **`equivocate`**, on the lane: 865 ms for most, and 1,327 for one partition. The liars are given up after 310 ms, on the evidence. Their partitions have open locks, so they take the long way, and started from 100 to over 240 ms later at about 3 in a millisecond.
  The one partition was in its ninth view, under an honest leader, and why it waited was not found.
- **Fewer controls.** Nothing here lets one go. Each kind of win in the client, and each rule of admission, has a test that fails without it.
