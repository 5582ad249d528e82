# Turns, credits and first messages

A frozen or lying member cost one to several seconds, though a view change takes under 200 ms. The rest came from our own rules, which gave live traffic less once something was late.
This page has the half of that which lies in the replica's turns, in admission and in the client. The old code is `073fec630`.

## Results

These are `tools/fault-run` on a calm machine of 32 cores, pinned and in memory, old and new in turn. The new build had the probes. No run had a violation, only `overload` had failed publishes, and no log was read back.
Times are the slowest delivery in ms. The generator waited for cores in every run of `pause`.

| The turns, the first three cures of admission, and the client's earlier changes | Old | New |
|---|---|---|
| `pause`, one frozen, two runs | 2,408 and 2,277 | 684 and 803 |
| Its return | 1,253 and 877 | 375 and 1,057 |
| Two frozen | 2,785 and 1,925 | 995 and 676 |
| Their return | 1,335 and 1,712 | 651 and 774 |
| `spam`, one run | 1,303 | 643 |
| The others' p99 in `spam`, against a calm of 35 | 227 | 109 |

Neither build lost an honest leader in `spam`.

The next table has one pair each, with everything on this page and the [fixed shares for recovery](fixed-shares-for-recovery.md). So it does not say which of them gained what.

| Case | Old | New | Target | |
|---|---|---|---|---|
| `pause`, one frozen; its return | 1,548; 1,229 | 369; 279 | 300 | missed; met |
| Two frozen; their return | 2,310; 1,278 | 408; 332 | 300 | missed |
| The others' p99: calm; in the two freezes; after them | 360; 283 and 181; 356 and 365 | 52; 63 and 117; 236 and 214 | 1.5 times | missed |
| `outage` of 20 s: until every publisher is served | 1,458 | 1,857 | 3,000 | met by both |
| Until its backlog is gone | about 6 s | about 8 s | | |
| `overload`, 150,000 a second for 30 s: the mean carried, and the least in a second after the first | 106,000 and 60,000 | 127,000 and 75,000 | 90% of capacity | missed |
| Publishes that were not accepted within 15 s | 210,772 | 55,706 | | |
| Changes of leader | 1,505 | 1,032 | 0 | missed |
| `wan` on 16 shared cores at 10,000 a second, without the fixed shares: one frozen; two; their return | 831; 1,139; 918 | 791; 881; 532 | 600 | missed |

The hosts differed. The old `pause` waited 30 s for its host's cores against 4 s, and the new `outage` 143 s against 12 s, so the slower drain there is neither shown nor ruled out.
`overload` offers about 1.1 times what the new build can carry, and not twice that. The generator was short of cores in both runs, and publishes failed in both, as the timeout demands.

Each second's p99 in the new `pause`, from 24 s on, with freezes from 26 to 30 and from 38 to 42: 46 54 174 44 49 49 179 112 38 44 34 53 50 58 281 63 75 40 253 175 84 65 30.

Three more runs of the new build alone had 16 shared cores, 10,000 messages a second and a tenth of the clients. None had a violation or a failed publish, and the last two read the logs back.
Those two have three members out at once, which is more than the exchange promises to work through.

| Run | Result |
|---|---|
| `pause-few-clients groups=2` | One frozen took 291 ms, and 383 at the return. Two took 297 and 399. |
| `return-with-liars` | The frozen member was level after 1.5 s, but every publisher was served only after 5 s. The halt left 16,536 changes of leader. A wiped disk beside two tampering members held one partition for 5.4 s, until the lies ended. |
| `return-then-fault` | A third member that froze 1 s after the return of two cost 2.5 s. Two that froze while a third was starting cost 6.4 s, with a halt of 3 s. |

**The misses.**

- *`pause`.* A client is told after about 55 ms, and waits until its home has been silent for 100 ms. The standby's pong then took up to 55 ms, since thousands ask at once. The last publisher had moved after 300 ms, and the last subscriber after 390.
  A subscriber must then subscribe anew. Untried: to skip the standby's ping while the client's timers are on time, and to shorten the 100 ms, which is the gap between the pongs of a node that has stopped reading.
- *`wan`.* The slowest slice spent 635 to 660 ms in consensus, where a view change takes several round trips. The client adds its own two legs.
- *`spam`.* The slowest message was at a liar's node, which its peers had begun to ignore. Its hedge went out after 295 ms, and it moved after 543, when that node stepped down.
- *`overload`.* The rate sank from 150,000 to about 120,000 after 15 s and to under 100,000 in the last seconds, and was 95,000 while the backlog drained. About 3,000 clients moved in each build. The cause of the fall was not found.

## The replica's turns

**Problem.** Each lane of each peer had 0.25 ms of a turn. So a liar that filled five lanes had the time of five peers, and while three peers' votes waited, proposals had an eighth of that.
Two of the three could be liars. The quorum was then waiting for the PREPAREs of a node that had starved its own proposals.

| Option | Result |
|---|---|
| Cut the proposals only while the quorum does not need this node | The prototype did that. It needs a guess at who is needed, and a returning node needs a second exception. Not kept. |
| **A share for each peer, divided among its lanes in fixed parts, and no cut** | Chosen. A liar has one peer's time whatever it sends. Votes get twice the part of proposals, which is about what they cost, so neither piles up behind the other. That was the reason for [the eighth](a-replica-that-is-behind.md). |
| **While inputs wait, each share is as long as the rest of the last turn took** | Chosen with it. The rest of a turn costs about three times the proposals, whatever was taken. All shares grow alike, so no kind gains by it. |
| Hold a peer to twice the time that f + 1 peers take | Not built. The vote that completes a quorum bears the cost of the certificate, and between sites that is always the same honest peer's. |

**By itself** this was not shown to gain anything. On 16 shared cores at 10,000 a second, `spam` had a slowest message of 1,188 ms against 946, in one run each. Those runs say little: at the first lie each node's compilers took 0.6 of a core, and the machine was full.
The story `spam` kept a p99 of about 620 ms in its first 5 s through every change on this page. There two liars' well-signed demands take the replica's thread from 0.5 to 0.86 of a core, because a share binds only once the thread has no rest.

**Duplicates.** A home showed every late slice to all, and each costs every peer a signature check, in the lane that also carries live slices. With 3,000 slices stuck for 3 s, one home showed 15,045. It now shows 200 a second for each member's apps.
That was measured in memory only. We tried to delete the two older exceptions with it: no showing without a fit quorum, and none for a leader who is about to be replaced. Two tests failed, one of them for a slower change of views, so both stay.

## What set the slowest message of `pause`

A probe in the client printed the route's last events for each acknowledgement that took over 280 ms ([the patch](turns-probes.patch)). Consensus was never the cause. Its slowest slice took 220 to 540 ms in a freeze.

| Cause | Cost | Cure |
|---|---|---|
| With 15,200 publishers, some send their first message in every second. A named ID first has its home collect a quorum's dates, and a frozen home got twice the patience for that. | 1.3 to 2.8 s | The home is pinged, as for a slice. If the route moves meanwhile, the next member is asked at once. |
| A publisher held no standbys before its first message, so nobody told it of the freeze. | Six handshakes | `prepareToPublish` holds them. |
| One whose first handshake was slow took the exchange for overloaded for a minute, and so still opened none. | 0.5 to 0.75 s | One prompt pong ends that, while it has sent nothing. |
| A client that had been told waited for a pong eight times as long as its own timers had last been late. An idle client has no timers, so it remembered a pause from long before. | 0.65 to 1 s | It pings the standby too, and moves if that pong comes first. A pause of its own holds up both, so the allowance is deleted there. |

The first two were measured together, and the last two were found in those runs. *Wrong guess:* that a first message was the whole story.

**A liar's home answers pings.** Once its peers ignore a spammer, its clients were told after 230 ms, got a pong, and then waited for two hedges or for the liar to step down: 840 ms. A standby's notice now counts as the first of the two wins.
A lying standby can use that once a minute, and only if the home then takes 250 ms over a slice without one prompt acknowledgement.

**A frozen standby could win,** since the home's acknowledgement passed for its work. Each hedge now begins with a ping, and a standby that has said nothing since wins nothing. The ping must go first: behind the slices, its pong lost the race with the home's acknowledgement.

**One budget in place of the kinds of wins was not built.** The tests demand that a censor is left after one message in one case, after two in another, and that a late leader never moves a client. Tokens that cost more for a clearer win would be the same three rules under one name.
To move on any win is simple, but gives up the last of those promises.

## Admission

| Cause | Seen as | Cure |
|---|---|---|
| A connection with nothing under way always went first, and a busy one kept its bad place even when it had nothing under way any more. | In an overload with 17,200 clients, one publisher got nothing for over 20 s, while the median was 5.5 s. | Half of the bytes go to the oldest slices. |
| Credits followed the rate of the last 0.25 s, so any stall took them to the floor. | A slow start after each failover and outage. | The rate of the last 5 s of work counts too. |
| Other members' apps had a quarter of the floor and burst. | A moved publisher's backlog needed three or four round trips. | Deleted. |
| A publisher that had moved had no usual rate, and was held to the target of a flood. | In the story `bare-quorum` all that was offered got through, while the busiest publisher waited 6.6 s. | Any connection may keep up a 16th of the group's rate. |

| The story `bare-quorum`, in ms | Slowest in the freeze | Slowest from the return on |
|---|---|---|
| With the new turns only | 10,880 | 8,085 |
| And the first three cures, and the client's earlier changes | 4,748 | 6,653 |
| And the 16th | 2,698 | 6,024 |

Its windows are 5 s long, so the last column also has the last 2 s of the freeze. The others' p99 in the story `flood` was 188, 187 and 207 ms at those steps. The job's p99 in `one-writer` rose from 186 to 219 ms with the new turns, against a target of 87.

**Credits that belong to the app lost on paper.** Every node can learn each app's rate from the log. But that costs a look-up for each certified slice at every node, and a node cannot see that another holds the app back. So a flood that moved would arrive with its flood as its usual rate.
Many processes may also share one app. The 16th needs no history, and is the same at every node.

**What is left.** The credits of seven members at seven nodes are 49 loops, which give equal rates and not equal waits. So in an overload a client still gains by moving: 1,455 did in 45 s.

## KB-20 stays

Its test demands that at most 257 of a liar's slices are under way, from the first on. The leader has no fact that tells them from an honest burst until a follower has seen them, so only pacing every relayed slice can pass.
That allows one home 256 slices for one leader in each round, which between sites 200 ms apart is 62,000 slices a second for a whole group, if they are spread evenly. Counting signatures does not pass, since the test's flood has three.
The design that remains is a bit in the heartbeat for each member whose apps' tags fail at that follower. The leader would pace those that f + 1 name, from the second round on. It needs a new format, and a test that allows the first round.

## Three runs in turn

`tools/fault-run pause-long` ran on a calm machine of 32 cores, with 073fec630 and af19d3328 in turn. It has all 17,200 clients, at 25,000 messages a second. No run had a violation or a failed publish. The logs were not read back.

| In ms | 073fec630 | af19d3328 | Ratio of the medians |
|---|---|---|---|
| The slowest with one frozen | 1,417, 1,892, 2,056 | 309, 391, 303 | 0.16 |
| At its return | 1,458, 963, 807 | 219, 266, 244 | 0.25 |
| With two frozen | 1,532, 1,409, 1,671 | 446, 485, 586 | 0.32 |
| At their return | 1,368, 1,556, 1,876 | 373, 410, 401 | 0.26 |
| The whole run's p99 | 270, 214, 338 | 150, 159, 156 | 0.58 |
| The calm p99 | 459, 110, 79 | 58, 75, 52 | 0.53 |
| Until the two are level | 3,328, 3,122, 2,824 | 4,025, 4,052, 4,006 | 1.29 |
| Seconds that the machine waited for its host's cores | 32, 9, 50 | 14, 9, 3 | |

The host took more from the old code's runs. In the second pair it took the same from both, and the ratios are much the same there. The single pair above had 408 and 332 ms for two frozen, which was luckier than any of these.
Each second's p99 in the worst new run, from 24 s on, with freezes from 26 to 30 and from 38 to 42: 29 63 182 50 29 55 161 62 48 55 31 45 44 82 283 54 60 60 264 206 82 69 39 43 43 31 42 44 45 39 43 32 45.
