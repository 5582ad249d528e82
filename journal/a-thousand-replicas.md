# A thousand replicas

**The problem.** The brief speaks of a thousand machines, and 154 nodes were the most that had ever run. Four things were expected to break: commands that need every node at one moment, a change of keys of 18 KB,
a start of all at once, and clients that connect to every group.

## How it was made to fit one machine

`tally bench groups` founds the exchange with the commands of the deployment guide, and types the operators' commands under load. Each group has a topic of seven partitions.
Fourteen publishers and fourteen subscribers use a fourteenth of the groups each. One publisher, one subscriber and the app that is revoked use all of them. The checker gets every message, a twentieth of the receipts, and each member's log read back alone.

| In the way | What was done | What lost, and why |
|---|---|---|
| Open files. A group reserves 2,680, and a process here may have 20,000. | Seven groups in a process, so each member has 21 processes. | Smaller reserves would allow 14 to 20 groups. They would weaken a bound for one machine's sake, where a real one raises its limit. **So "a few processes" was missed.** |
| The heap's floor of 6.4 GB a group | The founding states the least disk, 8 GiB a group, which gives small limits. The floor does not apply, since all nodes of each group have one host. `"heap": "any"` is not set. | No limits would do: the liars' batches and slices alone take 1.1 GB a group. **The run says nothing about P9.** |
| 147 JVMs, each of which would compile for about a minute | Only the first compiler, and the serial collector | |
| An idle replica takes 20 ms of CPU a second, so 1,001 take 20 of 32 cores | A heartbeat of 300 or 400 ms in place of 100, which is a documented setting | Its profile is flat, with about 200 wake-ups a second. It is the same with a roster of 7 groups and of 143. |

*Wrong guess:* that 20 idle cores would leave enough of 32. With the usual heartbeat all 1,001 were ready after 108 s, with every core busy. A load of 143 messages a second then never got through: most were undelivered after 90 s, and
`tally status` heard from no node. Nothing was judged. An exchange does not get over having less CPU than its heartbeats need.

## The runs

### The run that ended

This is the command of the next section, run once more on **one machine** of 32 cores, with 198c61b92 less 27ad38255. It took 440 s and 48 GB. The host kept the cores waiting for 233 s in all.

| Step | Seconds | Cores | p50 in ms | The slowest message | Note |
|---|---|---|---|---|---|
| Start all | 61 | 27.9 | | | |
| Calm | 8 | 19.9 | 14 | 35 ms | |
| `tally status` | 7 | 21.3 | 15 | 324 ms | It exited 0, with 7 of 7 in every group |
| A member is frozen | 8 | 18.2 | 14 | **1.27 s** | The target is 2 s |
| It wakes | 19 | 25.9 | 28 | 5.7 s | |
| The vote on its new keys | 60 | 25.6 | 32 | 5.4 s | |
| The change of its keys | 50 | 29.1 | 16,318 | **41.7 s** | |
| Groups 1 to 20 stop | 8 | 18.2 | 11 | 0.7 s elsewhere | |
| An app is revoked | 17 | 20.1 | 12 | 1.4 s elsewhere | It exited 1, and named 20 groups |
| Those groups start | 36 | 22.3 | 14 | 3.7 s elsewhere | |
| All are killed and started, under load | 105 | 30.2 | 27,787 | **95 s** | |
| Calm | 8 | 20.6 | 12 | 44 ms | |

**The checker found no violation** in 17,658 messages, 33,658 deliveries, 117,803 that were read back and 837 receipts. No publish failed but the revoked app's.

**The benchmark still exited 1, because two messages that the revoked app sent after the command were logged.** The command had failed, and said that the revocation was not in force in the stopped groups.
A group that returns waits 3 s for its parent and then serves without it (P8), so those are probably theirs, which breaks no promise. But the run did not record their groups, so **that is not shown**.
The benchmark's rule is stricter than the promise, and was left as it is. It should name the groups.

The calm takes 20 of the 32 cores. The change of keys added 460 CPU seconds, which is 38 s of the other twelve. In the earlier run it added 260, or 20 s. So each wait is about its work divided by the spare cores.
In one sample, nearly half of the busiest threads' time was the replicas', a quarter the votes', and an eighth that of the thread which takes handshakes. Why the work nearly doubled is not known, and no other design was tried for it.
The restart took 3.2 CPU seconds a replica, against 1.7 for the first start, and over 50,000 handshakes timed out in it.

### The first run of 1,001 replicas

This is `tally bench groups --groups 143 --heartbeat-ms 400 --rate 0.35 --seconds 8`, run once. It had 147 processes on **one machine** of 32 cores, 50 messages a second, and the data in memory. It had all the changes below.

| Step | Seconds | Cores | p50 in ms | The slowest message | Note |
|---|---|---|---|---|---|
| Start all | 49 | 28.7 | | | Topics and apps took 14 s more |
| Calm | 8 | 19.1 | 14 | 47 ms | |
| `tally status` | 6 | 21.1 | 14 | 87 ms | **It exited 1** |
| A member is frozen | 8 | 17.5 | 14 | **1.03 s** | The target is 2 s |
| It wakes | 16 | 24.8 | 16 | 5.8 s | |
| The vote on its new keys | 41 | 24.8 | 16 | 4.2 s | The slowest command took 11 s |
| The change of its keys | 33 | 27.0 | 4,014 | **20.7 s** | The library's receipts grew from 3.4 to 18.3 KB |
| Groups 1 to 20 stop | 8 | 22.4 | 28 | 0.9 s elsewhere | |
| An app is revoked | 20 | 21.5 | 17 | 1.3 s elsewhere | It exited 1, and named 20 groups |
| Those groups start | 11 | 28.9 | 1,024 | 6.3 s elsewhere | |
| All are killed and started, under load | Over 168 | 29.2 | 69,730 | **Not delivered** | The run's time ended |

Until the kill, every message to a running group reached both of its subscribers, the revoked app's aside. **The checker did not judge the run**, since that comes last, and so the revocation was not judged either.
**The last step did not end within 168 s.** Some messages were still undelivered then, and the logs have some 50,000 warnings of handshakes that took too long.
`tally status` had no answer from six nodes of group 0, while messages flowed in under 90 ms. That is [traced below](#six-nodes-that-were-not-silent).

### Rehearsals with 490 replicas

These had 70 groups in 70 processes, a heartbeat of 300 ms and 70 messages a second, on 16 cores of a busy Xeon, with the data in memory. A cell is the step's length, and its slowest message from being due until both subscribers had it.

| Step | Before the changes to starts, rosters and callers | With them, while the machine's other half was overloaded |
|---|---|---|
| Start all | 40 s | 56 s |
| Calm | 9.3 cores; 28 ms | 10.9 cores; 78 ms |
| `tally status` | 3.7 s; 186 ms | 4.8 s, and it exited 1; 338 ms |
| A member is frozen | 5 s; 647 ms | 5 s; 819 ms |
| It wakes | 9 s; 1.2 s | 10 s; 3.2 s |
| The vote on its new keys | 21 s; 918 ms | **127 s; 88 s** |
| The change of its keys | 26 s; **16.9 s** | Not reached |
| Ten groups stop, and an app is revoked | 22 s; 1.9 s elsewhere | |
| All are killed and started | 67 s; 59 s | |

A limit on their time ended both before the checker's verdict. A run of 49 replicas had no violation.
**In the second, the exchange collapsed for a minute and a half.** Nodes lost their quorums, and over 20,000 warnings told of handshakes between peers that took more than their 5 s. It recovered by itself. What set it off was not traced, and main had changed in between.
Each failed handshake has been paid for, and a node makes its 30 again at once. So **handshakes between peers still have no fixed share**.

## Six nodes that were not silent

A question to all nodes of a group gives the rest 2 s once one has answered. `tally status` has read the governance log by then, so it holds a connection to one node of group 0, which answers at once.
The other six wait among the command's own 1,000 handshakes, which take longer. In every other group the first answer needs a handshake too. `StatusOfManyGroupsTest` showed exactly those six with the old code. The member's limit on connections was a wrong guess.

| Option | |
|---|---|
| Wait for each node until its connection fails | A frozen member would cost each `status` and `topic create` 10 s. |
| Ask a few groups at a time | Groups that are cut off would hold their places for 10 s each. |
| Ask again where an answer is missing | A node takes one such question at a time, and may still have the first. |
| **No group's time ends while another awaits its first answer, or has had one within 2 s** | Chosen. The command waits for the last group anyway, so a frozen member still costs 2 s. |

The verdict was wrong in itself too: one answer of seven made a group `HALTED`, although that node said that it heard all seven. An operator behind a firewall was told the same.
A group is now `UNKNOWN` if the missing answers would make up the quorum. While a node says that it hears a quorum, the command asks again for up to 10 s.

## Gentler redials, which are not shipped

A starved start feeds itself in two ways. Five lanes to each peer time out together, and call again together. And a peer that is busy with handshakes seems silent, so `Redials` closes all five lanes to it, even those that have just opened.
[This patch](gentler-redials.patch) has a cure for each, with tests. With *turns*, the lanes that have timed out call one at a time. With *sparing*, a connection under 10 s old is not closed.

Each variant ran a start and then a restart under load, with 35 groups on its own 8 cores of one calm machine, all four at once. There were two rounds, and the checker judged each run to its end.

| Variant | The restart, in s | Its slowest message, in s | Handshakes with peers that timed out | Lanes of votes that a node closed itself |
|---|---|---|---|---|
| As shipped | 62 and 66 | 58 and 61 | 19,259 and 21,419 | 1,717 and 1,440 |
| Turns | 63 and 66 | 56 and 59 | 12,149 and 10,545 | 1,699 and 834 |
| Sparing | 61 and 66 | 47 and 56 | 16,256 and 17,862 | 367 and 202 |
| Both | 59 and 63 | 43 and 53 | 9,650 and 10,987 | 312 and 190 |

*Wrong guess:* that the wasted handshakes were the restart's length. Half of them went, and it was 5% shorter. The slowest message gained 13 to 25%.
Both change how a frozen member is called again, and the tests of faults were not run with them, so two rounds are too little to ship them on.
Calls to parent groups time out as often, 12,000 to 20,000 times in each run. [Turns for those](gentler-redials-to-parents.patch) ran only once, with 9 groups on two shared cores, where starts took 66 to 106 s whatever the variant.

## What was mended

| What broke | The change | What else was thought of |
|---|---|---|
| A fifth of all CPU in a start went into PBKDF2. Netty passes a server's key through a PKCS #12 store in memory, for each of a group's two ports. | The store is of the type JKS. PBKDF2 is gone from the profile. | A key manager of our own would have converted the key at each handshake. |
| A group parsed and verified the roster's copies, of 300 KB each, about ten times in a start and three times at a change. Some of that was under a lock of the whole process. | A process remembers the last two that it has parsed, by their contents. | |
| With groups 1 to 20 down, 64 groups call group 0, which keeps 16 of each member's. Each that was evicted called again after a second, which by arithmetic is over 300 handshakes a second for each of its nodes. Calls that timed out in a start were repeated as soon. | Such a caller waits about an eighth of a second for each group that may be calling. That is eight calls a second from a member, in an exchange of any size. | More places would only move the limit, and take files from every group. |
| `roster status --wait` asked all 1,001 nodes four times a second, and succeeded only if all answered in one round. At 99.9% each they do so 37% of the time. | It asks again only in the groups that it awaits. Each group is still judged by one round. Above 60 nodes it lists only those that are not done. | To remember single nodes would mix answers from different moments within a group. |
| A proposal of new keys costs 1 KB of the authority's share for each group. Seven used up a year's share, and from 250 groups on none fitted. | From level 4 the share has 8 KiB more for each further group. That is about fifteen such proposals a year at 143 groups, and six or more at any size. | A lower weight would have been false, since a replayer does keep that much. |
| Each such change adds about 17 KB to every receipt, of 3.4. | The commands leave the changes out once one is over 8 KiB, and say so. `--no-small` keeps them. The library is as it was. | A tree over a change's nodes would let a receipt carry only its own group's. That is the right cure, and takes new formats in three verifiers. |

No change's own gain was measured in a run. The first was seen in a profile.

## What was left as it is

- **A revocation exits 1 while a group has no quorum**, and names those groups. It is in force in all others, and a group that returns takes no slice until its parent has answered or 3 s have passed. To report success would be false.
- An approval of the next change of the roster still needs a quorum of every group in one round. A file could remember the groups that have finished, but a group without a quorum is a good reason to wait.
- A client that uses every group holds three connections in each, and opens them within seconds. Nothing there broke.

## The question for separate machines

On one machine every step that all replicas take at once is bound by its cores: a start costs about 1.3 CPU seconds a replica, and a change of keys about 0.2. So the long waits above say little.
**Is the slowest message in a change of keys, and in a start of all at once, within 2 s when each replica has a core?** And do the groups below twenty stopped ones still trim? They need the stamps of five nodes of group 0 within 3 s, and take turns there.
The first does not need a thousand machines: 21 groups on 147 cores, with a roster of 143, would answer it. The second needs 85 groups and a short retention, and fits one machine.
