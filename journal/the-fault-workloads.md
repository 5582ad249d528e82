# The three fault workloads

What was done about these figures is in [judging-whole-members.md](judging-whole-members.md) and [failing-over.md](failing-over.md).

Commit 264d650, `--scale 0.04`, all 17,200 clients, on otherwise idle 32-core virtual machines. Each workload ran three
times: twice with `--share-verification`, and once without (the third figure). **In all nine runs no message failed or went
undelivered, every fault fired, and the checker found no violation.** One run of each on 3ffaf73 was as clean.

| Workload | Messages | Delivery p50, ms | p99 | Longest | Leader changes |
|---|---|---|---|---|---|
| pause | 1,432,600 | 29, 34, 44 | 514, 668, 733 ms | 2.6 s | about 5,200 |
| liars | 2,233,456 | 24, 26, 69 | 631, 639, 717 ms | 14.2 s | about 6,700 |
| blackout | 979,573 | 18, 19, 56 | 14.4, 15.2, 15.8 s | 23.3 s | 1,714 |

| Fault | Until every affected partition delivers again, s |
|---|---|
| One member frozen; two | 1.6 to 2.1; 2.4 to 2.5 |
| `equivocate` | 2.1 to 4.2 |
| `tamper`, `censor`, `stale`, `drag`, `slow_disk` | at most 1.7 |
| `spam` | 6.4 to 8.8 |
| Three members cut off for 12 s | 15.5 to 20.8, the outage included |
| All seven down for 4 s | 16.2 to 19.5, the outage included |
| One member wiped | 1.0 to 1.4 |

They are right, but they are not quick:

- While a member is frozen, the other traffic's p99 rises by up to 3.5 times.
- A leader that drags for 600 ms stays inside the timeout and keeps its seat.
- Publishers whose home spams wait 6 to 9 s before they move. `spam` sends bad signatures in waves, not steadily:
  [injecting-faults.md](injecting-faults.md) says why.
- Recovery from a lost quorum takes 3 to 9 s, and from a power cut 12 to 16 s.

**A guess that was half right.** On 3ffaf73 the cut took 22.1 s and the run had 7,624 leader changes. Two causes were found
by reading: patience was learned from slices that had waited through the outage, and leaders waited to be timed out over
proposals that they could know were lost. Mending both cut a small simulated case from 2.4 to 0.7 s and the leader changes
to 1,714, but on real processes the time improved in only one run of three. The rest has not been profiled. The
reconnecting and resending of 17,200 clients is the first suspect.
