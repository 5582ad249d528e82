# A verdict that flickered

**Problem.** `tools/fault-run pause-long` had [a slowest message of 485 ms with two frozen](turns-credits-and-first-messages.md#three-runs-in-turn), and [688 in a later run](an-overload-in-which-moving-gains-nothing.md#results). Three changes of the client were suspected and taken out, and nothing was measured again.

*Wrong guess:* the client. Without those changes, two runs took 655 and 729 ms. In both, the slowest slice was sent 0.2 s after the freeze to a home that was well, and spent over 600 ms in consensus.

## Finding it

[A probe](a-verdict-that-flickered-probes.patch) kept each partition's last asks, heights and votes, and printed them for a late slice. It also logged each change in whom a node has given up.

| Attempt | Result |
|---|---|
| The story `pause` | The slices of the freeze took about 230 ms. It does not show the fault. |
| The same with a retention of 20 s and rehearsed views, as the real run has | The simulated nodes were overloaded, which hid everything else. |
| Real nodes with 6,000 partitions on four cores | An overload too. |
| **Real nodes with 1,080 partitions on four cores,** at 700 messages a second and with only the first compiler | It showed in each of three freezes. |

This is one of those, with members 1 and 3 frozen. Times are in ms after the freeze.

| Time | What happened |
|---|---|
| 312 to 331 | All five have given both up. |
| 404 to 422 | **All five take that back,** though neither has been heard. |
| 410 | A home asks for a new view. Nobody joins it. |
| 607 to 620 | After further changes of mind, all five have given both up again. The earlier ask is not looked at again. |
| 923 | The home repeats its ask after one period. All join, and the slice is certified 120 ms later. |

**Cause.** A peer was missed for as long as its silence exceeded the allowance. The allowance follows the expected delay, which probably rose with the failover's own burst. With two frozen, the verdict needs the reports of all five, so one node's change of mind undoes it.

## The cure

| Option | Result |
|---|---|
| **A peer that is missed stays so until it is heard** | Chosen. It is the rule that already held for an ignored flooder, so it adds no state and no figure. |
| Join an ask as soon as this node itself misses the leader | Not built. Two liars and one lost packet would depose an honest leader. |
| Look at earlier asks again when a leader is given up | Not built. The nodes' verdicts now lie within 3 ms on a calm machine, and an ask takes 10 ms to arrive. It may pay between sites. |

`JointViewChangeTest#aFrozenMemberIsMissedUntilItIsHeardHoweverTheAllowanceGrows` fails without it.

## Results

These are single runs of b87fc61e7 with probes, pinned on 32 cores. **The two builds ran on different machines, and not in turn.** None had a violation or a failed publish, and no log was read back. Times are in ms.

| | Before | Before | With the cure | With the cure, on a busy host |
|---|---|---|---|---|
| Seconds that the machine waited for its host | 2 | 6 | 12 | 136 |
| The calm p99 | 191 | 66 | 74 | 471 |
| The slowest delivery with one frozen; at its return | 444; 373 | 367; 352 | 346; 348 | 717; 922 |
| With two frozen; at their return | 655; 477 | 729; 469 | 532; 635 | 6,291; 4,719 |
| The slowest slice in consensus with two frozen | 607 | 654 | 333 | Not read out |

In neither run with the cure was a verdict taken back in a freeze. The runs before it did not log verdicts, so that they flickered there is inferred from the wait of one period.

## Three runs in turn

073fec630 and 1e50874fa ran in turn on one machine, without probes. No run had a violation or a failed publish, and no log was read back.

| In ms | 073fec630 | 1e50874fa | Ratio of the medians |
|---|---|---|---|
| The slowest with one frozen | 2,064, 3,752, 2,040 | 332, 522, 305 | 0.16 |
| At its return | 1,114, 889, 815 | 307, 291, 377 | 0.35 |
| With two frozen | 2,097, 4,325, 1,294 | 371, 489, 565 | 0.23 |
| At their return | 1,622, 1,483, 1,548 | 369, 328, 508 | 0.24 |
| The whole run's p99 | 212, 180, 184 | 139, 185, 199 | 1.01 |
| The calm p99 | 186, 62, 51 | 61, 57, 49 | 0.92 |
| Other traffic's p99 with one frozen; after it | 196, 86, 104; 276, 293, 244 | 62, 219, 97; 216, 293, 317 | |
| With two frozen; after them | 174, 224, 138; 234, 217, 246 | 135, 214, 181; 178, 187, 250 | |
| Until the two are level | 3,040, 2,904, 2,884 | 3,625, 3,634, 3,680 | 1.25 |
| Seconds that the machine waited for its host | 31, 18, 2 | 10, 37, 5 | |

So the code is back where [af19d3328 was](turns-credits-and-first-messages.md#three-runs-in-turn), and no better. **The gain over 073fec630 is in the slowest messages only, and the p99 is the same.** The cure was not run in turn with the code just before it.
Each second's p99 in the worst new run, from 24 s on, with freezes from 26 to 30 and from 38 to 42: 31 49 211 78 31 60 187 249 60 48 35 50 49 77 426 40 69 65 322 147 151 72 42 57 39 54 47 51 46 48 48 30 59.

## What is left

- **The freeze is now the clients' time.** Both members were given up after 118 ms. The slowest publishers had been told after 70 to 90 ms, but moved only after 250, and then took 200 ms more. About 5,700 clients move within half a second, on a generator that has no core to spare.
- **A return costs as much as the freeze, and the clients set that too.** The slowest ones' own timers were 25 to 110 ms late. In the 2 s after the return of two, clients closed 2,200 connections and opened as many to members other than their homes.
  They probably replace a member that says that it is catching up, though it will be level in 4 s. To leave such a standby alone is the next thing to try.
- **On the busy host one of the five turned its clients away,** a second into the freeze. Some moved to a frozen standby, whose last word had been that it was current, and lost up to 1.5 s there. A standby should answer a ping before it takes over from a member that is catching up.
  New publishers waited 3 s before they could sign, probably for a quorum's dates. That has been [mended since](checks/reading-the-late-member.md).
