# Judging whole members

**Problem.** In [the fault workloads](the-fault-workloads.md) a leader that held each proposal for 600 ms was never replaced, and
under `spam` messages took 6 to 9 s. A timer catches a leader one partition at a time, at a second each, and never catches one
that stays inside it. A member leads 857 partitions.

**Options**, weighed on paper.

| Option | Verdict |
|---|---|
| Shorter timers | They must outlast an honest leader's worst moment, so a leader can always drag by that much. |
| Each replica acts on its own opinion of a member | Replicas would skip different successors, and one without clients has no opinion. |
| Sweep all of a bad member's partitions at once | A second mechanism, and idle partitions would change view for nothing. |
| Opinions travel in heartbeats, and f + 1 make a member unfit | Chosen. It takes one honest accuser, as a view change does, and all replicas reach the verdict within a heartbeat. |

"Unfit" already meant that a partition changes view as soon as it has work, and that the succession skips the member. The rules are in
[tuning.md](../docs/reference/tuning.md#judging-a-member). Three things keep honest members safe from them:

- A leader's *mean* is compared with the median leader's *worst*, so a busy exchange accuses nobody.
- The measured round trip is allowed for. It includes queues, so an overloaded node counts as a distant one. A liar can pose as
  distant and gain 0.3 s. Using the least round trip ever seen would only make it wait until that was forgotten.
- If more than f members are accused, none is shunned.

**Spam.** A spammer's lanes are read slowly, so its own clients' slices are late, but only now and then. Most publishers send less than
one message a second and cannot tell that from bad luck within ten seconds. So peers tell a node that they reject its messages,
and a node that too many reject counts itself cut off, which sends its clients away. That helps with a broken node, and with a
spammer that is otherwise honest, as the workload's is. Against one that also lies about its standing, a client has only its
timers, which now run out after 4.5 s at most instead of 9.

**Measured** at `--scale 0.1` with all clients and `--share-verification`, on an otherwise idle 32-core virtual machine, in single runs
of `liars.yaml` cut to three faults of 14 to 18 s each. Delivery p99 was 43 to 60 ms in the seconds before the first fault.

| Fault | Longest wait for a first message | p99 in each second from the fifth or sixth on |
|---|---|---|
| `drag` 600 ms with `slow_disk` | 1.1 s | 41 to 61 ms |
| `equivocate` | 2.5 s | 42 to 61 ms |
| `tamper` | 0.8 s | 43 to 57 ms |
| `spam` | 2.0 s | 41 to 79 ms |
| `stale` | 3.2 s | 41 to 67 ms |
| `censor` | 1.8 s | 76 to 110 ms, but the median had doubled too and stayed so |

**What went wrong.**

- The first version did not catch the 600 ms drag on real processes, although it caught 400 ms in the simulator. After 500 ms a slice
  is shown to all replicas, which see only its last 100 ms, and the mean came out at 159 ms. Now a replica counts only its own
  clients' slices, and only those that it timed from the start.
- Handing partitions back got an honest member accused. A replica that hears reports before asks joins a planned change with blame.
  Now only a timer that ran out at this replica counts.
- Once the spammer called itself unfit, its false requests to rejoin were honoured: 5,154 leader changes in a run where about 3,400
  were due. Answering its questions about history took another core. A member whose messages are rejected now gets neither.

## A leader that equivocates need not be late

The first full run of `liars.yaml` at scale 0.1 had messages of 12 s during `equivocate`. A log of the patience showed why.
Three honest replicas and the two liars certify each batch, and the other two must fetch it. That slows *every* leader, to
several hundred milliseconds, so patience grew to 2 s and beyond before the liars' partitions had been late for twice that.

But a replica that was shown one batch, and then sees a quorum's proof of another for the same view and height, knows who
lied. It now accuses that leader at once (8a48d2f). One run each of 18 s of `equivocate` at 25,000 messages a second, with half
of the clients, on a machine that was also building:

| | p99 of the run | Longest message | Back to normal after |
|---|---|---|---|
| By timers | 3.0 s | 4.6 s | 8 s |
| By the rival batch | 774 ms | 1.9 s | 3 s |

The race itself remains for any other lie that slows all leaders. `RunsTest` had to be split, as its liars no longer led
anything by the time that they were to censor and drag.
It was split once more when the controls were rebuilt. The readers had all left the liars for tampering before `stale` began, and a sentence for
censoring had taken their partitions before `drag` began. Each run now has one lie that needs clients and one that needs partitions to lead.
