# The joint view change

**Problem.** A leader of 857 partitions that froze cost each node about 33 microseconds for each, and the group 11.8 MB, of which five sixths were `NewView`s. So idle partitions stayed with a dead leader,
each one's next message paid for its own view change, and a restart renewed every view only when its first slice came. Four controls existed only to spread that cost out.

**The design that was planned.** The 84 orders of leaders would each get a least view, with one ask, one journal record and one statement that leaves out every certified lock.
A prototype of that, which journalled nothing, took 2 ms a node at any size. It needs a new rule on every PREPARE: a replica prepares only its last commit, or what extends it.
It also makes a second kind of view, which amnesia, the limit on asks, recoveries, new partitions and every partition that has once changed view alone would each have had to meet. It was not built.

**The choice.** The saving comes from leaving out the `NewView`, and not from leaving out the partitions. So each replica states one number for each partition, the height of its lock, and whoever has certified as high as q
of those starts from its own head. That is the base that the old proof already allows. Views, asks, journal records, the limit on asks and the echoes stay exactly as they were, and the hot path has no new check.
The simulator's strictest invariant, that no honest replica ever prepares against f + 1 honest COMMITs, holds unchanged. With the planned design it would have had to be weakened to quorums.
The price is that the cost still grows with the partitions.

| Seven replicas in memory, 857 partitions moved | Before | Now |
|---|---|---|
| Frames; bytes | 180; 11.8 MB | 60; 0.9 MB |
| Allocation in each node | 16 MB | 3.1 MB |
| CPU of each node, warm; the first time | 28 ms; 62 ms | 17 ms; 42 ms |

The two columns were measured on different days, on a busy machine. The guess had been 5 ms. A fifth of what is left is hashing the statements, and most of the rest is cache misses.

**What the model says.** With `HEAD_START` it is safe in all 7.7 million states of three views, one height and a lost disk, in any order. Each of three weaker rules forks the log.
The model has no changes of keys and no recoveries. There the short way is closed instead: no height is stated before the rekey checkpoint, and nobody starts from a head below a recovery's base. The seeds mix it with both.

**What liars can do.** They can state their heights to the leader alone, so that it starts from its head and nobody can follow. So after f + 1 failed leaders a leader always gathers locks.
A lying leader can leave a lock in each of its partitions, or ask for the locks in each, which brings back the old cost for those. `ViewChangeQueue` stays for that.

**What went.** `Evictions`, the scan for a newly unfit leader in `Pacemaker`, the 3 s for each partition's first work after a restart, the pacing of a stopping node's hand-over, and the queue in which partitions waited to be handed back.

**Wrong guesses.**

- That a follower could simply wait for the leader's word. There is none, so a member that was away never heard of the views of idle partitions. Its peers now repeat their heights when it returns, and when it asks.
- That handing back needed no limit once it was cheap. In the story `relapse` the liar then had all its partitions again before it was caught, and the p99 was 348 ms. Steps that stop doubling left 287 ms.
  The liar now starts from its quietest partitions, which it used never to lose, and their slices are too rare to be late at f + 1 homes at once. So a member that has just served a sentence is sentenced again by each home alone.
- That the tests of view changes would fail if they no longer tested anything. Several only delayed or counted `NewView`s, and passed with none. They now force the long way, or count both.
  The lying leaders likewise had no `NewView` to lie about, and now ask for the locks.

**The targets are not shown to be met.** The one comparison on pinned nodes, at 25,000 messages a second, ran while the machine's host was overloaded: its cores waited 200 to 1,150 s in each run, where 2 to 19 is usual.
The first pair of runs collapsed on both sides. These are the other two of each, and the newer code also has waves and the clients' quicker move.

| | Before | Now |
|---|---|---|
| The calm p99, ms | 49, 50 | 190, 356 |
| The slowest message with one frozen, ms | 655, 3,049 | 850, 2,137 |
| With two frozen, ms | 704, 6,198 | 500, 498 |
| Seconds from the start until all are served, after a power cut | 12.8, 10.9 | 14.5, 8.5 |

The worse calm was not told apart from the host, so this must be run again. No leader was replaced without a fault in those runs.
In the runs on twelve cores a freeze cost 330 to 440 ms, and a power cut 11 s, of which about 5 passed before a node listened.
Not done: 42,000 partitions and `stairs.yaml` were not run, a waking node still works through what was queued for it, and `Lateness` still has its own measure of silence.

**The same comparison on a calm host.** bf23e545 and de3a9f41 ran in turn, pinned, at 25,000 messages a second in memory, with `pause.yaml` cut to 44 s, freezes of 3 s, and a tenth of the clients. The cores waited 1 to 34 s in a run. The newer code also has waves and the clients' quicker move.

| | Before | Now |
|---|---|---|
| The calm p99, ms | 163, 41, 40 | 32, 28, 30 |
| The slowest message with one frozen, ms | 857, 712, 543 | 420, 377, 467 |
| The p99 of other traffic meanwhile, ms | 389, 281, 179 | 174, 131, 173 |
| The slowest message with two frozen, ms | 604, 452, 517 | 506, 479, 317 |
| Seconds until all are served, after all nodes were killed | 9.1, 8.2, 8.7 | 8.6, 8.3, 7.5 |

So the worse calm was the host's. The targets of 300 ms and 5 s are still missed, and other traffic still suffers about five times its calm p99.

**A story that had changed by accident.** `SlowViewsTest` delays what starts a view by 12 s. That used to be a `NewView`, and became any envelope with a lock's height, which holds up all later votes. So other partitions' repeated words cut every node off for a second 12 s, which the story never meant.
It passed only because nodes found themselves cut off a few milliseconds before their timers fired, and punctual heartbeats reversed that order. It now delays only its own partition's start, with the same delays and assertions. The race remains: after a total silence of one period, an honest leader may be replaced.
The story is also weaker than it was before the joint view change. It then demanded a single view change in all, and now that all partitions renew their views after a restart, it checks only its own partition's view.
Both were [mended later](work-moves-first.md).
