# A late member

## The problem

At the whole peak, [busy hosts alone changed over a thousand leaders](where-the-time-goes.md), and a node that had stepped down came back and stepped down again.
On one machine, two members that returned beside a starved one cost 7 s, and the last was level only after 32 s. [The page before](fixed-shares-for-recovery.md) had guesses for both, and no timeline.

**Method.** The fault `hog` puts an endless loop on each core of a member, in bursts. `tools/fault-run busy` has one such loop. `busier` has two members with one, and one of those with a second, which leaves it less than it needs.
[A probe](a-late-member-probe.patch) logged each replica's state twice a second, and async-profiler wrote a profile every 2 s. Those runs had 16 cores and two fifths of the rate. The members in trouble had two cores each to themselves.

## What the timelines showed

**1. A replica that was behind fetched what waited in its own inboxes.** This is member 3 in `busier`, with two loops from 38.3 s. The traffic was about 10 MB and 9,500 batches in each half second.

| Second | Proposals wait, ms | Batches certified | Fetched, MB |
|---|---|---|---|
| 38.1 | 3 | 9,498 | 0 |
| 39.1 | 198 | 4,911 | 0.3 |
| 40.1 | 795 | 6,859 | 8.3 |
| 41.1 | 494 | 7,239 | 11.4 |
| 42.1 | 308 | 14,666 | 16.1 |

A rule against that existed, but it looked only at the leader's proposals, and only if one had been read in the last 0.1 s. The wait was as often in the votes, and one slip fetched a partition up to its head.
In `bare` this was a stable state. The votes were 7 s behind, the proposals were current, and 349 MiB were fetched. Each range made the replica go through hundreds of waiting leaves again. That lasted 13 s after the node had its CPU back, and it was the "level after 32 s".

**2. The votes of a returning member made every batch dearer for all the others.** It votes for the partitions in which it is level, so for some leaves of each bundle, and later for more. After one such vote, each further one prefetched and scanned the whole bundle.
A survivor's replica thread took 14 µs for a batch before the return, and 48 µs in it. This is the rise at a return that nobody had explained. With the scan mended it still took 30 µs, since its own votes and its certificates come in pieces too.

**3. Stepping down took 20 ms of backlog.** That is far less than the move of 857 partitions and of a seventh of the clients costs. In `bare` the starved member stepped down while the quorum needed it for each of those changes.
And a node without clients keeps up on a host that is still busy, so it came back after 2 s. In `busier` it was current for 1.3 s, as the node on the real machines had been for 0.9 s.

**4. A collector's pause of 25 ms takes over 100 ms beside a hog.** Each one made its peers miss the member, and about 200 partitions moved.

## What was built

| Change | Where |
|---|---|
| A claim is fetched only once twice the wait in the replica's own inboxes has passed. That is the wait which f + 1 peers' inboxes reach, so liars cannot raise it. | `ClaimGrace` |
| Any replica asks only for the gap before what it has kept. That was only for one that was not current. | `CatchUp` |
| A vote advances only the leaves that it brings to a threshold, and five whole votes settle a bundle even after a partial one. | `VoteCount` |
| A returning replica casts no vote while it is fetching and a quorum votes without it. | `HeldVotes` |
| A node steps down for CPU only with 150 ms of backlog, and stays away while its turns are that late. [A bare quorum](#a-slow-member-of-a-bare-quorum) has a rule of its own. | `Shortage` |
| A member is allowed 1.5 times its own recent short pauses. | `BeatDetector` |
| A member whose votes have not come for a second, while those of f + 1 others have, does not count towards a quorum. | `Turnout` |

## Results

These are pinned on a machine of 32 cores, one run of each build in turn, with every answer checked and no log read back. None had a violation or a failed publish. The new build lacked the staying away on a busy host, and in it a node that the quorum needed never stepped down for CPU. **Neither later rule has been run on `busy`, `busier` or `bare`.**
**That machine was not calm.** Its cores waited 120 to 290 s for the host in each run, and the first run of all was unwell before its fault. Times are the slowest delivery, in ms.

| | Before | After | Target |
|---|---|---|---|
| `return`: in the freeze; at the return | 3,670; 627 | 741; 688 | 300 |
| Level after, s | 35.9 | 11.6 | 20 |
| `bare`: in the freeze; at the return | 823; 7,143 | **3,047**; 2,933 | 600 |
| Level after, s | 32.1 | 7.3 | 16 |
| `busier`: the slowest; the p99 of the run | 9,437; 2,228 | 1,376; 434 | |
| Changes of leader, with the handing back | 3,477 | 3,376 | 0 |
| `many`: one frozen; its return | 2,294; 25,297 | 1,401; 1,475 | 2,000 |
| Two frozen; their return | 25,428; 22,413 | 2,687; 13,304 | 2,000 |
| Level after, s | Not before the next freeze | 7.1 and 7.8 | 8 |

The changes in steps, on 16 cores, in single runs:

| | `bare`: in the freeze; at the return | Level, s | `busier`: p99; slowest | Member 3 fetched | Steps down; changes |
|---|---|---|---|---|---|
| Before | 2,277; 5,276, and with the profiler 1,303; 8,028 | 23.8 and 22.0 | 506; 1,311 | 118 MiB | 3; 3,571 |
| Fetching, the count of votes, and stepping down | 7,045; 5,702 | 14.8 | 289; 1,028 | 4 MB | 1; 2,535 |
| Also no votes from the returning | 2,130; 3,523 | 12.6 | | | |

## A slow member of a bare quorum

The first rule was that a node which the quorum needs never steps down for CPU. **That was wrong:** the story `bare-quorum`, which allows 5 s, then took 9.2 s. With all of this page's work taken out of that day's code it took 7.1 s.
Whether the slow node stepped down had always been luck, since everybody waits for it and so it has no backlog. These are the story's slowest messages, with one seed, on code that changed between the rows.

| A needed node that is slow | ms |
|---|---|
| Never steps down | 9,184 |
| Steps down by luck 0.3 s into the freeze, for 2 s | 5,372 to 5,715 |
| The same, and the joint changes go on meanwhile | 6,026 |
| Steps down by its strain, and turns clients away for as long as that lasts | 10,851 to 11,948 |
| Steps down by its strain, and keeps its clients | 7,889 and 8,416 |
| Turns them away for 1 s; for 2 s | 5,285; 5,213 |
| For 2 s, and the returning do not fetch from it; or it steps down after 0.15 s in place of 0.4 | 5,047; 5,428 |
| **All three** | 4,414, and on the next commit 5,124, and 3,583 with seed 2 |

So the kept rule was chosen on this story, and **the story still lies at its limit.** What is left is the busiest publisher, whose delay grows by half a second each second while most messages take 0.5 s.
In the fourth row the backlog cleared, but single publishers stood still until a quorum called itself current again. They probably needed a quorum's answers, which a node that says that it is catching up does not give. [KB-14](bugs/bug-kb-14.md) may be that.

The rule's price is a needless step down. One came at the end of the story `spam`, and one while real nodes were starting, so it now takes a member that has fallen silent.
In that one run of `pause-few-clients`, at 15,000 a second on 16 cores, nobody stepped down in the freezes, and the slowest message took 204 ms.

## What is still missed

**`bare` takes 3 s, and its freeze may have got worse.** The starved member gets 90% of what it used, and while two are away every message waits for it. So the case is an overload, whose depth depends on the ten seconds from which the 90% are taken.
Its freeze has cost 0.8 to 3.3 s before, and 2.1 to 7.0 s now. The member did not step down in the freeze in any timeline, old or new. Too few runs were made to tell.
At the return its budget of about 950 ms a second went to the replica (155), the compilers (150), clients' handshakes (70) and history (20), among others. The rate halves for the 3 to 4 s until the two are level, and that backlog is the delay.
So charging wall time for history, which the page before proposed, could gain only 2%. The handshakes are the larger part. They seem to come from clients that replace a standby which says that it is catching up.

**`many` takes 13 s at the return of two.** On 32 cores some traffic stood still from 2.5 s after the return until 14 s after it, well beyond the time at which both were level. **That stall was not traced.**
On 16 cores the case is a plain overload, with a third of a node in the collector, so its timeline proves little. There, probably about half of all batches were checkpoints, which took no notice of the backlog. The slices took 1 s in consensus, and up to 5 s at admission.
Each returning node lacked something in 23,600 partitions after 4 s, and its ranges held about three batches each. `Lag.step` took an eighth of its replica's time. The next step is `tools/fault-course` on a run of 32 cores. The idea to try is that routine checkpoints wait while slices wait at admission.

**A power cut is not cured.** This is one node on 16 shared cores, without the start cache, at 12,500 messages a second. On 32 cores each part takes about half as long.

| Seconds after the start | What happens |
|---|---|
| 0 to 6.0 | The process starts and replays. The compilers take half of its CPU. |
| 6.0 to 6.7 | The surveys. It is current. |
| 6.7 to 10 | **Almost nothing is certified.** All 6,000 views are renewed, since each partition has a slice or a checkpoint waiting. The inboxes wait up to 0.7 s, and each round of votes queues behind that. |
| 10 to 13.5 | The backlog begins to drain, with the compilers at 0.7 of a core. Every publisher has been served. |

So even a start in no time would miss 4 s there. The renewals are the part that a design can remove. A leader renews because it may have sent a proposal that it had not synced.
But that matters only where a peer holds that proposal, and the surveys could list those partitions. That changes a rule of the core, so it needs the model first. It was not built.

**A busy host can still change leaders.** The first long pause is missed, since nothing tells it from a freeze. A member that really has too little steps down once, which is 857 changes and as many back.

**Jitter on every link still changes leaders.** A run on 21 machines had these changes, two groups in a node, and round trips of 30 to 200 ms. At half the peak it changed 4,401 leaders, and with one group 1,888, where 073fec630 changed 1,761.
In the first of those, only 20 of the logs' 340 lines that give a leader up name a silence, and 85 a step down. The other 235 name accusations, of nearly every member in turn, with allowances of 0.35 to 1.45 s. So the next thing to mend is `Lateness`, whose 150 ms of standstill do not grow with the scatter.

**Two liars can still hide a lack of a quorum** by sending some useless vote each second. The halt then lasts until the third member is level, within the usual share.

**There are more controls than before, and not fewer.** [The page of controls](../docs/reference/controls.md) had 9 loops for leaders and links at 073fec630, and `CatchUpThrottle` beside them. It has 10 now, and three fixed shares.
This work adds no loop, but it adds one veto and about eight conditions, and removes two. The rule for one leader's inbox was kept beside the new one, since `BehindTest` shows a case that only it covers.

## What lost

| Design | Why |
|---|---|
| The 150 ms as a limit on the lesser of strain and backlog | A simulated node with a deep backlog never stepped down, since its strain stayed at 80 ms. The limit is on the backlog alone. |
| Allowing a member as long a pause as the strain that it reports | The pause at the start of a burst comes before any strain. The member was still missed twice in `busier`. Its own pauses are the fact that matters. |
| Cheaper partial votes alone | See the second row of steps. The busiest partitions then went on without the starved member, which fell 1.8 s behind, and the others waited for it. |
| Taking each peer's proposals and votes in the order of their arrival | Not built. Once nothing was fetched, the votes no longer fell far behind. |
| [A standstill as long as the allowance](a-standstill-that-grows-with-the-allowance.patch) | With all proposals 0.2 s late, and stalls of 0.6 to 0.8 s, the simulated group still changed two or three of its seven leaders. Why was not traced, and the old rule was not run on that case. |

## A needed node with nothing to shed

The last rule for a bare quorum was chosen on one story, and the full check then failed four tests of commands and of the gateway on a crowded machine. In each, nodes had stepped down for CPU just then. An idle node that the quorum needed turned clients away for 2 s, so a command that needs a quorum's word failed, and the node gained nothing.

| Option | Result |
|---|---|
| A needed node never steps down | `bare-quorum` took 9.2 s where 5 are allowed. |
| It steps down, and never turns clients away | Not tried. |
| **It turns them away only if they send it 100 slices a second** | The story and the four tests pass. The figure is a guess, and the new test was not seen to fail without the change. |

One of the four showed a wrong answer too: with no quorum's clock, `tally lag` went by its own wrong one, and found no group. It now fails as unavailable, which has no test of its own. `period` and a date in `--since` still fall back on the command's own clock.
By reading, a gateway also cannot set a backlog aside if the last message before its pause was possibly stale. That is not mended.
