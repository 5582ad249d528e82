# Hedging

**Problem.** A client had six detectors for a bad member, a search with its own back-off, four controllers for sending, and signed reports from the nodes
to tell it when not to believe the detectors. Trouble still cost seconds: a stale member 1.8 s, and a member that was catching up 16.5 s while five were well.

**Decision.** A resend is harmless, so the client asks a second member and moves to one that wins. [The control loops](../docs/reference/controls.md#client) has the rules.

| | Before | Now |
|---|---|---|
| Choosing a member | `FreezeDetector`, `SilenceEstimator`, `AckTimeout`, `OverloadAllowance`, `MemberSearch`, `DoublingTimeout`, `WithholdingDetector`, `LagTimeout` | `HedgeDelay`, `Standbys`, `PublishHedge`, `ReadHedge`, `Witness`, `HomeAudition` |
| Sending | `SendWindow`, `CongestionWindow`, `RequestPacer`, `AdaptiveLinger` | `SendController` |
| On the nodes | `OverloadNotice`, `WaitReports`, two messages and a kind of signature | Nothing |
| Durations of these | 50, in 20 classes | 13, in `ClientTimings` |
| A home that drops slices and answers pings | 2 to 4.5 s | 0.53 s, then 0.28 s, then as usual |
| Members that were catching up are well again | Up to 12 s until the next try | 0.5 s |
| Slices sent twice in 25 s of overload (`OverloadTest`) | 0 | About 140, for 1,500 messages |

The client's own code is only about 90 lines shorter. Most of what was saved is on the nodes.

## Why not simply race two members

- **Every member that knows a publisher acknowledges its slices**, whoever relayed them. A censor answers first, as it is no further away, and under a late leader the race is a
  toss of a coin. Who answers shows something only if the home is silent. Otherwise the evidence is *when* the answer comes.
- **A late leader makes every publisher late.** Hedging after twice the usual delay would have the clients of all seven members shake hands at each freeze, and not only those of one.
  So the first hedge is a ping, and a member that answers gets half a second. That also spares publishers a standing second connection, which would double the nodes' connections.
- **An estimate that follows the member in use can be led.** A liar that slows down by degrees never takes twice the usual delay. So only a second member's failure raises the patience.
  The price is that each client hedges a few times as an overload begins.

## Measurements

Stories are simulated, and each figure is one run, of the nearly final rules. The range for `split` covers four versions. Delays are the worst, in ms. The first pair differs in the client alone, on the rig before its calibration. The second
is on the calibrated rig, and also has the new admission and the new handling of leaders, so it does not show the client's share.

| Story | Old client | New client | All old | All new | Target |
|---|---|---|---|---|---|
| stale | 2,513 | 760 | 1,815 | 1,049 | 1,500 |
| tamper | 593 | 360 | | | 1,500 |
| hiccups | 660 | 645 | 773 | 548 | 600 |
| pause, one member | 349 | 731 | 713 | 589 | 600 |
| pause, two | | | 3,761 | 597 | 1,000 |
| split: until the last partition resumes | | | 6,896 | **4,700 to 6,800** | 2,000 |
| blackout: the same | | | 9,978 | **8,596** | 4,000 |
| one-writer: the job's worst p99 | | | 87 | **69** | Twice the others', missed by under 1 ms |

On separate machines at the small size, single runs of earlier versions were too noisy to confirm this: their p99 without a fault was 0.2 to 4 s. The worst delay under one frozen member was
586 ms in one run and 2.6 s in another, against 3.0 s before. Under `stale` it was 1.2 s, and under `tamper` 1.5 s. The final rules have not been run there on their own.

## Wrong guesses

- *One quick acknowledgement after a hedge is a win.* In a growing queue the oldest slice is always about to be acknowledged, so the first hedge nearly always wins. A win must now be confirmed by a slice
  sent afterwards. Even then two late leaders confirmed each other, and 12 of 800 publishers moved under `drag`, until the same partition had to confirm.
- *A standby that is three times as quick is better.* In an overload a node lets a newcomer go first, so it is quicker for a moment, and 13 moves among 28 publishers gained nothing. It must now be prompt.
- *Back off to ten seconds, and start there after an outage.* After a split, one slow node's clients waited 9 s in its queue while the others were idle, and the last partition resumed after 7.6 s where it had taken 3.3.
  With two mute members a publisher waited 20 s. The patience now ends at 4 s, and a win does not raise it.
- *The gap between requests can do all the gathering.* It carried 3% less than the old ration of four thin slices, because a publisher sent all that it had as soon as nothing was out. The ration came back.
- *Failed members can simply be marked for ten seconds.* The marks ran out as fast as standbys changed, and three members never had their turn. They now stand in a queue.
- *A subscriber needs no ping until a standby claims news.* A random seed gave one a dead connection and a lying standby, and it waited for ever.
- *A lost hedge shows that a second member is no better.* The second member may lie too. It stayed first in line by ending each race itself, with a younger slice, and the two kept another partition's slice out
  for all 300 s of a test. By losing on purpose they also raised the patience to 4 s for good. A loser now goes to the back, and one loss raises the patience to 1 s at most. Not raising it at all until f have lost
  made 12 moves in `OverloadTest`, or 195 resends once failed confirmations no longer counted against the home.
- *A minute for each proven batch bounds a trickle.* A home that stayed 50 s behind met every such deadline, for ever. The minute now runs on from one race to the next.
  A home could also hang up after 50 s and have the subscriber back 10 s later, so one that is catching up no longer goes home.
- *A paused subscriber cannot judge its member.* Each pause ended every race, so a home could hide a partition for good from an application that paused every 0.4 s. Now only a lack of credit does.

- *The window may shrink before a slice is late.* A lying home then held each slice for 0.44 s, was never hedged, and kept a bulk publisher at 256 KiB for ever. Only a slice that outlasts the patience counts now.

Two more rules were built and removed, because no test noticed their absence: keeping standbys open through an outage, and restarting the slices' clocks after one.

## What is still wrong

- A member that is slow but answers pings keeps its publishers while their slices take under half a second, and longer while the standby is slow too. The story `slow-machines` has delays of 5 s.
- A lying home can hold a bulk publisher to about 0.6 MB/s for good. It acknowledges one slice at once every 9 s and the rest after 0.47 s, so the window shrinks to its least and nothing is ever hedged.
  In a test at 2 MB/s, messages then waited in the publisher for 30 s.
- On real machines with no fault, publishers left a member as slow 772 times in one run of `peak`, under an earlier version of the rules. How many of those moves helped is not known.
- After a split or a power cut the targets are missed. The backlog is worked off at the nodes' full speed, and a partition resumes only when its turn comes.
  Subscribers fall behind at every member then, and 100 of them moved 91 times in vain (150 before their patience doubled).
- In `pause` and `hiccups`, the p99 of unaffected traffic is 2.3 to 3.6 times the usual in its worst window, where the target is 1.5. In `pause` that is after two members return.
- Flooding publishers hop from member to member, since a new connection goes first: about 90 moves in the story `flood`. The others' p99 there is 148 ms, and 129 ms with hedges switched off. Both miss 43.
