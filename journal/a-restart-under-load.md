# A restart under load

## The problem

After all seven nodes were killed under load, publishers were served 7.5 to 8.6 s after the start. The target is a current quorum within 3 s, and service 2 s later. **The second part is still missed.**
On crowded cores it is far worse: in the promise check's `outages` each node had 0.6 of a core, took 10 s of CPU to be current and 30 to clear the backlog, and a message waited 62 s.

## Where the CPU goes

Seven nodes and the clients on twelve cores, at 7,500 messages a second in 6,000 partitions with a retention of 20 s, and a cache with method profiles. These are sampled milliseconds of CPU in one node.

| Seconds after the start | All | C2 | C1 | `main` | `replica` | The store's first thread | Handshakes |
|---|---|---|---|---|---|---|---|
| 0 to 2 | 2,812 | 1,002 | 604 | 931 | | 36 | |
| 2 to 4 | 2,629 | 900 | 431 | 518 | 105 | 119 | 184 |
| 4 to 6 | 2,657 | 570 | 524 | | 433 | 439 | 144 |
| 6 to 8 | 2,544 | 550 | 361 | | 379 | 470 | 72 |

Of `main`'s 1.4 s, the replay took 0.31, the state file 0.14, and loading two native libraries 0.32. The store was freeing expired history.

## What was kept

| Change | Its gain |
|---|---|
| The benchmark's nodes use the start cache, if `./tally cache` has made it | A quorum is current after 3.8 and 4.3 s, against 4.7 and 5.4 s |
| The cache's folder holds the native libraries, and an unsigned copy of the Corretto provider | Loading that provider takes 62 ms instead of 187, on two different machines |
| After a crash, expired history is freed 20 s later, unless the disk is short | It moves a sixth of the CPU out of the backlog's way. Its effect on the wait was not measured by itself. |
| The cache holds picocli, rewritten with stack maps | Not measured by itself |
| `tally publish` asks for one topic's proof, and no longer replays the governance log | Not measured by itself. It grows with the log. |

With all these, a command that publishes one line takes 1.03 s of CPU, against 3.72 s at fd4d0370, which is 28%. On the clock it is 1.00 s against 3.11. Those are medians of nine runs in turn on a busy machine.

At 7,500 a second on those twelve cores, a quorum is now current after 3.5 and 3.3 s, and every subscriber is served after 10.6 and 8.8 s. A restart without the cache, between those two, took 5.3 and 10.3 s. Before any change it was 5.4 and 11.6 s.
So the start is 2 s shorter, and the gain in service is no larger than the noise.

## What lost

JDK 25's cache can hold method profiles, so that hot code is compiled sooner. [The patch](profiles-in-the-start-cache.patch) rehearses 60,000 messages to get them. That makes the cache take 85 s of CPU instead of 22, and gained nothing clear.
Each row is one restart on those twelve cores. It gives the seconds until a quorum was current, and until every subscriber had a message again.

| Nodes run with | At 5,000 a second | At 7,500, before the other changes |
|---|---|---|
| No cache | 4.7, 9.8 | 5.4, 11.6 |
| The cache, with its profiles ignored | 3.8, 9.4 | 4.3, 10.8 |
| The cache and its profiles | 3.8, 8.6 | 4.1, 12.8 |
| Only the first compiler | 3.6, 9.0 | |
| The second compiler at nice 8 | 3.8, 9.3 | |
| No profiling while the second compiler has a queue (`Tier3DelayOn=0`) | 4.1, 9.8 | |

One run with nine restarts at 25,000 a second, on an idle machine of 32 cores with a busy host, was spoiled: they were 13 s apart, the backlogs overlapped, and 59,649 messages timed out. In its first restart a quorum was current after 2.8 s, and all were served after 10.7 s.

At 1,000 a second on twenty shared cores, and with only the first compiler, a quorum was current after 2.1 s and all were served after 3.1 s. So no timer sets the longer times above.

## The promise check's waits

Its nodes start without the cache, on a share of eight cores. In the records that were read, a restart took them 8 to 25 s, and that is most of its long waits. One other was [NEW-CLIENT-103](bugs/bug-new-client-103.md).
The records of the seventh check, with its 27 s in `liars`, were not read. The option `prompt=1` gives the nodes the cache, and lowers the limits to 10 and 30 s. Only one scenario has been run with it.

| Scenario and seed | Cores, all shared | Longest wait | Verdict |
|---|---|---|---|
| `clocks` 21992, before these changes | Not recorded | 35.0 s | Held |
| The same now, with `prompt=1` | At least 20 | 5.0 s | Held |
| `recovery` 17239 | 5 | 25.3 s | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=2605`, with the error of NEW-KAFKA-70 |

That last run was crowded on purpose, to bring back [the stall of 90 s](checks/the-fifth-promise-check.md#what-failed). It did not come: the five nodes took 13 s to start, and after the second recovery every partition had a leader 10 s later.
So the stall is neither explained nor ruled out. One lead is that `Shortage` lets a node step down even when only a quorum is up, which also turns the joint view change off. No node stepped down in this run.

## Not done

- A returning member's fetching is paced by bytes (`CatchUpThrottle`), and its peers' answers by time (`PeerReadPool`). Its own CPU has no share.
- TLS sessions are [still not resumed](a-start-on-one-connection.md#resumed-sessions). In a crowd, TLS itself is 40% of the handshake thread's time. The check of the claim, which a resumed session needs too, is a third.
