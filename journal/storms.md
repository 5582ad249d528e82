# Storms: checking the promises from outside

**Problem.** Governance, roster changes, the Kafka gateway, evidence and the packed journal arrived together. Their builders' tests apply one
fault at a time. None killed the gateway while nodes failed, or cut the power during a change of keys.

**What was built.** `workloads/pile-up.yaml`, and `tools/storm` with two stories. They stay outside `./check`, as each seed takes minutes.

- *Gateway.* Six idempotent Kafka producers, a group of two that commits after each poll, and an admin client that keeps asking for the commits. Ten rounds
  of two lies and one accident, while the gateway is killed a dozen times. Each honest member's log must hold every record once, in order, where it was
  acknowledged and consumed. No answer about a commit may be below one confirmed before the question. Faults wait for progress: with a fixed
  timetable, a busy machine got records through to only about four of fourteen gateways.
- *Roster.* Two key rotations, then the replacement of a member that lies throughout. Another is down, and the power fails 0.1 to 1.5 s into each enactment and during the
  newcomer's rebuild. The checker judges the history. Its own verifier knows no roster changes, so all receipts go through the Java verifier and about 150 of each pass through the
  TypeScript one, under the founding roster and the latest.

**What it found.**

1. Running clients held a liar's lies against its *seat*. They reported the honest newcomer as `LYING`, and avoided it for an hour. A mark now lapses with its member.
2. A false ACKNOWLEDGED_WITHOUT_QUORUM, for 310 messages. The benchmark counted a `restart` as down from the SIGTERM, but the node votes while it hands over, and two others
   had just crashed. It now counts from the exit. The same seed then passed.

**Can the gateway's storm fail?** Two planted bugs, seed 103. Confirming a commit before it is stored gave stale answers. Forgetting the producers' leases at a restart stalled the clients.

## What was run

All on one machine of 32 cores, shared with builds and other exchanges, at a load average of 20 to 280. In the workloads, each seed also shuffled the members. `power-cuts` and
`lies-and-expiry` ran at scale 0.4, each with three more faults: a restart, and more lies or crashes. Every run of a workload had a read-back, though little or nothing is left for that of `lies-and-expiry`.

| Commit | Run | Seeds | Acknowledged | Result |
|---|---|---|---|---|
| fabaa834 | `pile-up` | 6100 | 241,822, all | The false alarm above |
| | `power-cuts` | 6101 | 116,906, all | Held |
| | `lies-and-expiry` | 6102 | 112,010, all but 3 | No violation. The backlog had not quite cleared at the end. |
| cffab8be | gateway | 101 to 107 | 623,746, all | Held, through 95 killed gateways. Only the last three had batches of several slices. |
| | roster | 201 | 35,353, all | **Failed**: the newcomer was called a liar |
| dca1fc43 | `pile-up`; `lies-and-expiry` | 6100; 6102 | 241,822; 112,013, all | Held |
| | roster | 201 to 203 | 88,274, all | Held |
| f8a29243 | `power-cuts` | 7301 | 116,960, all | Held |
| | gateway | 301 to 303 | 379,475, all | Held, through 41 killed gateways |
| | roster | 401, 402 | 83,088, all | Held |
| | `pile-up` | 7300 | 180,911 of 240,904 | **Failed**: 60,209 NEVER_ACKNOWLEDGED |
| | `lies-and-expiry` | 7302 | 106,802 of 111,815 | **Failed**: 5,006 NEVER_ACKNOWLEDGED |
| | Those two again, with less beside them | the same | all | Held |
| db598183 | Those two, with little else on the machine | the same | all | Held. Acknowledgements stopped for about 10 s at most, and for 4 to 10 s at a power cut. |

No run lost, doubled, reordered or altered an acknowledged message, and no evidence named an honest member. Gateway seed 304 and roster seeds 403 and 404 were stopped early, to free the machine.

**The two failures are open.** They ran among six exchanges and `./check`, and each node had about a third of a core. After the first power cut, acknowledgements all but stopped for 120 s and 85 s. They
were flowing fast again when the runs ended, so nothing was wedged. In `pile-up` the first wiped member had not rejoined when the second was wiped, which with the liar made three faulty for a while. The repeat points to
starvation, but does not show that recovery is free of a storm of its own: there were 5,017 and 2,662 leader changes, and even the repeats had 30 s with hardly an acknowledgement. With the cores to themselves, neither seed shows such a gap. Running them with
each node held to a fraction of a core would show how much of it is a storm.

**Not covered.** No storm changes a right or a rate, adds a group or lets history expire. The gateway's app is censored only if member 6 lies, which it did in one seed.

## Expiring IDs, resuming and recovery

**Problem.** Every independent check published under named IDs, although the library's default had become IDs that expire. None looked at the topic and member that a
delivery or receipt names, none lost messages in one direction, and none ran through a recovery.

**What was built.** The checker has two more kinds of violation. WRONG_ORIGIN compares the topic, partition, member and app of every delivery and receipt with what the sender knew.
REFUSED_BUT_LOGGED finds a message that its publisher was told is absent. An app does not know the IDs that the library draws, so it writes a label and a count into each value, and
exactly-once and order are judged by those. There are two more faults, `mute` and `lose_proposals`, and two more storms.

- *Outages.* Two members equivocate throughout, and tell one more lie in each round, or fall silent. Each round has an accident, after which every publisher must get on in every partition. An ID
  lives at least five minutes, so the storm takes nine, and one loss lasts 185 s with 90 MB waiting. Jobs under fixed IDs of a few seconds draw proofs of absence and use up their app's budget.
- *Recovery.* Three disks are lost while the newest acknowledgements rest on them. Later one is, and two liars never report. Members report and enact one by one, with a power cut in between.

**What it found.**

1. *A message failed with `OVER_QUOTA`, and was in the log.* The history shows it sent at the moment when the app's budget came back, before the next accident. By our reading f + 1 members refused it, and another
   took it. The client now believes that refusal only if all members give it, or the one in use repeats it after the hold. It is still no proof, and the documents say so.
2. *In a halt, a message's outcome becomes unknown two minutes after its ID expires,* even in a busy partition. That is the rule in client-protocol.md, but client.md listed only other causes, and the storm had
   followed client.md. The answer is true, and a client cannot tell a halted partition from an idle one. So the guide was corrected. The storm allows it for a job alone, in a halt that the story
   declares, and no sooner than those two minutes.
3. *Once, everyone had got on only 70 s after a short loss,* with both liars silent, just after a power cut. Acknowledgements were back at once in every partition, and the slowest took 25 s. That leaves a subscriber.
   **We did not find why.** The same seed's later run took 23 s at most.

The machine had 32 cores and a load average of 25 to 100. A commit with a plus was merged with changes that had not yet landed, chiefly the new view changes or the recovery.

| Commit | Run | Seeds | Acknowledged | Result |
|---|---|---|---|---|
| b77d211 | `pile-up`, scale 0.5 | 8100 | 121,207, all | Held |
| ac93c3c + | outages | 502 | 122,069 | **Failed**: findings 1 and 2 |
| | outages | 503 | 138,755 | **Failed**: finding 2. Finding 3 was seen here. |
| 43ce951 + | recovery | 601 | 50,483 | Held. A first try stopped because the storm ran `supply` too early. |
| 5ee244a | recovery; roster; gateway | 612; 613; 614 | 42,012; 21,538; 151,734 | Held |
| b3598a8 + | outages | 502, 503 | 140,182; 170,244 | Held, with 75 renewals, 732 messages that outlived an ID, 12,703 proofs of absence and 3,000 refusals for want of room. All had got on at most 18 s after the long loss, and 12 s after a power cut. |
| 135320d | `pile-up`, scale 0.5; `power-cuts` and `lies-and-expiry`, 0.3 | 705; 706; 707 | 120,072; 88,124; 83,185, all | Held |
| 7b99a84 | recovery; roster; gateway | 802; 803; 804 | 42,738; 19,389; 195,230 | Held |

No run lost, doubled or reordered an acknowledged message, or named a wrong topic or member.

**Can the storm of outages fail?** It did, twice, but never for want of progress. With the simulator's planted bug `abandoned-batches-kept` in 7b99a84, seed 502 still held. So it is no regression
test for that wedge, and we did not find out why it misses it. `ProgressTest` and the simulator cover it.

**Not covered.** No storm attacks a node's memory or disk, forges a report, causes a loss in a recovery, or replays a slice after its row has gone. The race of finding 1 has one chance a minute in each full
partition, so two clean runs say little about it: its test in the client does.

## Gray failures

**Problem.** Failover, admission, the leaders' timers and the detours round dead links were rebuilt. No storm cut a link in one direction, starved a member or slowed a home, and none asked a returning
member for stale answers under load.

**What was built.** `tools/storm gray` deals ten kinds of accident from a shuffled deck, so that each comes once before any comes again. With an odd seed two members tell two lies throughout, though only one of them
does while a disk is lost. Every publisher must get on in every partition after each accident, and during a cut, a starvation or a slow disk if that leaves five honest members alone. A member that returns with an empty or old disk is asked how far the log
has come. With an even seed it returns as the fifth, and nothing may be acknowledged. A workload could not do this: it has no old disks, records no origins, and does not wait for progress.

**What was run.** Each run had 8 cores for its seven nodes and its clients, at commit 21b8b6e8.

| Run | Seeds | Acknowledged | Result |
|---|---|---|---|
| gray, with two liars | 48101, 48103, 48105 | 109,489; 125,912; 107,404 | Held |
| gray, with none | 48102, 48104 | 124,463; 128,589 | Held |
| recovery | 48106 | 45,365 | Held |

The same six runs held again at commit 18592589, and so did two open-loop workloads, both times.

The slowest accident was a power cut amid a flood of 50 MB. The last publisher got on 7 s after it without liars, and 10, 21 and 31 s after it with them. We did not trace the difference.

**Can it fail?** Seed 48102 failed with each of four planted bugs: `answers-before-catching-up`, `rollback-unnoticed`, `quorum-of-four` and `forgotten-sequence-table`. One gave a stale answer as current, two
answered a publish without a quorum that remembers its votes, and one stalled.

**Not covered.** The storm sends about 700 messages a second, lets no history expire, and does not use the Kafka gateway. Its liars tell the rig's lies only, and do not adapt to the control loops.
