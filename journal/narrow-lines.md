# Narrow lines

**Problem.** On [machines whose network was nearly full](where-the-time-goes.md#on-three-machines-of-8-cores-for-each-member), one frozen member made the exchange collapse for good, with 12,209 changes of leader.
No rig on one machine had shown it. One now shows the slow recovery, and another the endless changes of leader. **The bug is still open, as NARROW-1.**

| Rig | What it is |
|---|---|
| `./tally story narrow`, or `--line MB` with any story | Each node has one line for all that it sends. Its queue loses segments beyond 30 ms, and each connection has a crude TCP. `--work` prints the bytes of each kind. |
| `tools/narrow-lines MB tools/fault-run narrow OUT` | Real nodes in a network namespace. Each has a class of `tc` with a queue of 0.1 s, and the kernel's TCP. |

Neither narrows what a node receives, nor charges for each packet. The tunnel of the real machines did both.

## What the stories showed

Each figure is one run, on b87fc61e7. One member is frozen from 5 to 12 s.

**A queue alone does no lasting harm.** The first line had a window for each connection and lost nothing. With 25,000 messages a second, the mean line 72% full and the fullest over 90%, the return cost a p99 of 1.5 s.
That had ended 9 s later, and no other leader changed. *Wrong guess:* that delay which all links share would be enough.

**With losses, the return tips it.** This is the story `narrow`, run for 60 s. The lines carry 26 MB a second, and the calm needs 19.7 on average.

| From second | 0 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40 | 44 | 48 | 52 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99, in s | 0.3 | 0.5 | 0.1 | 4.0 | 7.1 | 6.1 | 5.3 | 3.8 | 3.7 | 3.1 | 2.3 | 1.6 | 0.4 | 0.3 |
| Thousands acknowledged, of 12 offered | 10.4 | 12.0 | 12.0 | 8.3 | 10.6 | 11.3 | 11.6 | 12.4 | 12.6 | 13.6 | 12.7 | 13.2 | 12.6 | 11.9 |
| MB a second offered to the fullest line | 21 | 24 | 23 | 25 | 26 | 25 | 28 | 28 | 27 | 28 | 26 | 25 | 23 | 22 |

The freeze is cheap, since a frozen member is sent no proposals. At its return, six leaders send all proposals to six peers, which is a sixth more each than in the calm, and they supply its history too.
The partitions are not equally busy, so one leader sent 15 MB of proposals a second where the calm has 10.5. The member is current at 18 s, but its partitions come back only between 32 and 40 s.
Until then the fullest line has nothing to spare for the backlog. Lines of 27.5, 29 and 32 MB were calm again 16, 12 to 16, and 4 s after the return.

**Which bytes multiply.** Few do. These are means from 12 to 40 s, in MB a second for each node. [The switches](narrow-lines-probes.patch) are crude, and only give bounds.

| Change | Proposals | Deliveries | Relays | Late copies | History | Clients' moves in the run | p99 from 48 s |
|---|---|---|---|---|---|---|---|
| The calm | 10.5 | 7.2 | 1.5 | 0 | 0 | | |
| None | 10.5 | 7.9 | 1.7 | 0.3 | 0.8 | 874 | 0.4 s |
| A: a subscriber's patience doubles when it leaves a silent member too | 10.0 | 7.4 | 1.6 | 0.1 | 0.7 | 1,006 | 4.5 s |
| B: a subscriber never leaves for silence alone | 10.3 | 7.0 | 1.8 | 0.2 | 0.7 | 408 | 3.6 s |
| C and D: no slice is repeated or shown, and a current node waits 2 s longer before it fetches | 10.2 | 7.6 | 1.6 | 0 | 0.5 | 1,190 | 3.1 s |
| F: nobody is accused of lateness | 10.5 | 7.9 | 1.7 | 0.3 | 0.8 | 951 | 1.1 s |

All the copies together are about a tenth of a line, and taking them away helped in no run. Single runs differ by more than that, so "worse" is not shown either.

- *Wrong guess:* that subscribers are the cause. A pong that takes 0.1 s makes a member silent, so each of them moves every two or three seconds and gets its window again. But moving may also be what spreads them away from the fullest line.
- E, a returning node that rests three times as long as each reply took and fetches no stripes, was tried on lines of 29 MB. It halved the history's rate, made the node current after 10.6 s in place of 4.5, and left the worst p99 at 2.6 s against 2.4.
- At a fifth of the rate and of the line, B, C and D together did no better either.

**The stories show the slow recovery, but not the endless changes of leader.** In a few runs one honest member was accused, also without any fault. In none did that go on to the next.

## What real nodes showed

`tools/fault-run narrow` with `rate=0.5`: 12,500 messages a second in 6,000 partitions, and one member frozen from 26 to 36 s of 80. Two exchanges ran side by side, on 16 cores each.

A member sends about 42 MB a second at that rate, where we had reckoned with 22 to 30. So **even the widest line here was over 90% full in the calm**, and the others were a plain overload before the freeze. Lines that are 60 to 80% full have not been run on real nodes.

| Line, in MB | Thousands acknowledged, in steps of 6 s from 20 s | Changes of leader a second, in the same steps | Allowances at which leaders were sentenced |
|---|---|---|---|
| 38 | 11 11 10 10 9 10 10 7 11 9 | 135 409 106 67 35 321 34 113 431 163 | 1.5 to 4.9 s |
| 33 | 11 8 9 10 10 8 8 9 8 7 | 0 324 161 86 74 67 243 248 215 650 | 2.4 to 5.1 s |
| 29 | 11 10 10 9 9 9 7 8 8 7 | 0 147 81 2 0 1 36 284 404 13 | 1.5 to 8.8 s |
| 26 | 10 9 10 9 5 5 10 8 9 8 | 0 153 96 0 15 100 95 48 23 8 | 4.0 to 10.6 s |
| 29, with F | 11 10 10 9 9 9 9 10 11 11 | 0 264 1 4 13 37 87 0 0 15 | None |
| 29, with B, C and D | 10 9 10 10 9 8 9 9 10 10 | 0 148 1 6 10 59 220 109 105 510 | 1.1 to 4.5 s |

Each is one run of b87fc61e7, on a busy host. The last column is of the first twelve lines that the nodes logged. This is the collapse of the real machines: the rate sinks, and up to four honest members are sentenced within half a minute.

**One rule at fault is `Lateness`.** In an overload its allowance is a second short of the partitions' timeout, so it does not leave the leaders to the timers, as its comment says. It fires just before them.
A timer moves one partition. A sentence moves all 857, onto lines that are full too, and keeps them there for 20 s and a probation.

## A cure that was not proven

[The patch](no-lateness-in-an-overload.patch) counts no lateness while the allowance is over 1 s. It is two lines of code, with two tests and a planted bug. The stories with liars pass with it.
A liar that drags during an overload would lose each late partition to its timer, and be shunned only afterwards.

Three pairs in turn, on f483d3668 without and with it. Each cell has the three runs in order. No run had a violation, and no log was read back.

| | Line of 45 MB, without | With | Line of 36 MB, without | With |
|---|---|---|---|---|
| Sentences that nodes logged | 5; 15; 0 | 7; 0; 0 | 6; 0; 0 | 0; 0; 0 |
| Changes of leader, of which 1,714 are due | 5,051; 4,194; 5,623 | 3,813; 2,327; 5,659 | 10,970; 3,588; 1,714 | 4,644; 2,592; 4,116 |
| Failed publishes, of 953,952 | 0; 0; 0 | 0; 0; 0 | 2,975; 0; 0 | 6,327; 0; 4,146 |
| The worst second's median delay in the last 6 s | 2.3; 1.8; 3.1 s | 1.0; 1.8; 3.3 s | 10.9; 7.2; 3.5 s | 6.3; 3.3; 4.4 s |
| The worst second's p99 | 20; 25; 24 s | 14; 25; 22 s | infinite; 40; 42 s | infinite; 45 s; infinite |

Sentences became rarer, and nothing that a user sees got better beyond the spread. More publishes failed. So it is not in the product.

*Wrong guess:* that the sentences make most of the changes. Runs with no accusation at all had up to 5,659, most of them in the last 18 s. That is when partitions are handed back, and which rule moved them was not traced.
The single run with F had looked like a cure, and was within this spread.

## What to try next

1. Count the changes of leader by their cause: a timer, `complainEarly`, or a hand-back. Then repeat the pairs with lines of 55 to 70 MB, where the calm has room.
2. Hand partitions back sooner when the borrower's own line is full. The probation of 15 s seems to be what kept the story overloaded, but it is also what keeps a liar out.
3. Send fewer bytes. A leader proposes each slice to its home too, which already has it. That is a seventh of the proposals, and needs a new message.
