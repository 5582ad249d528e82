# Modelling the core

**Problem.** The safety argument is on paper, and the simulator only samples runs. Our protocol departs from PBFT just where
such arguments go wrong: heights are pipelined on a chain, a view inherits one leaf, a replica may let go of batches or switch
chains within a view, and a replica that lost its disk comes back. We wanted every run within some bounds tried, in five
minutes on four cores. The result is [testing/model](../testing/model/README.md). It found one flaw in the protocol, the forgotten ask, which is now mended.

**Spin, and one process.** Spin is a small Debian package that needs only gcc. We did not try Quint. The model has no channels
and no process for each replica. What was signed is a set that only grows, and a step is enabled by what the set can prove. The liar has no state, as it has
signed everything. Treating every leader as the liar removed the proposer and the leader schedule, and made the three honest replicas interchangeable.

**What made it affordable.** These are the numbers of states, with bounds written as views, heights and lost disks.

| | 2, 1, 0 | 2, 2, 0 | 3, 2, 0 | 4, 1, 2 |
|---|---|---|---|---|
| Every order, and whole states | 2,380,421 | | | |
| States summarized: symmetry, and no dead messages | 24,218 | 19,202,257 | | |
| Also votes sorted by view, unsigned steps put just before a vote, and no idle proofs | 2,219 | 580,111 | | |
| Also no unsigned steps for a replica that cannot prepare again, and no turn for an idle restart | | 145,770 | 4,727,271 | 4,639,498 |
| Also views entered one after another | 411 | 115,692 | 3,176,032 | 665,144 |

The first guess was that symmetry and dropping dead messages would reach three views and two heights. They did not even reach
two views in the time allowed. Most states differed only in which replica had already taken which lock or certificate, or had restarted.

The summary is computed in C and the full state is kept only on the search's stack. So the rules know nothing of the reduction,
and a counterexample is a real run with its replicas' names intact.

**What did not help.** Taking a proof only at a height from which the replica could still prepare saved 0.2% of the states at 3, 2, 0. It was taken out again, as each rule of the schedule needs an argument.

**What went wrong.**

- *The schedule hides some bugs.* A COMMIT in a view that the replica has left is never tried when views come one after another, so that
  planted bug passed. A second loss while a forgotten ask is in flight passed too, because asks are made only when needed. The schedule
  is sound only for a protocol in which votes never go back, so that premise is now checked without it: with no batches, six views and three losses take 918,832 states. Eight views had not ended after 90 s.
  One search with batches also runs in any order.
- *One planted bug was found before the first step.* Attesting on PREPAREs certified the empty log, which counts as prepared. The script
  now refuses a counterexample that has no steps.
- *A broken lemma is weak evidence.* Nearly any change breaks one within a few steps. So the planted bugs must fork the log. The
  exception is the echo below an ask, whose fork takes 4.8 million states in any order, or half a minute. We saw that fork once, and the script settles for the lemma.

**What it showed.** Each of the rules that [rejoining](rejoining-after-amnesia.md) had to add on paper about echoes is needed: without it the log forks. The two
caveats that the threat model then made about lost disks were real as well. An unnoticed loss forks the log at once. A forgotten ask broke the lemma in three views, where
an exhaustive search found no fork, and forked the log in four, as a search that we steered by hand showed:

1. A asks for view 3, loses its disk, and rejoins in view 1.
2. B enters view 3 on its own ask, the liar's and A's old one. It announces an empty lock there, and loses its disk.
3. No honest peer remembers asking for view 3, so B rejoins in view 2, and helps to commit a batch.
4. B's old announcement lets view 3 start without that batch.

The first rejoin had ended before the second loss, so waiting for it is not enough against a liar that can delay A's old ask for that long.
A lost disk must not cost a right answer, so we [changed the protocol](rejoining-after-amnesia.md#forgotten-asks), and the old behaviour is now a planted bug.

**Longer searches,** run once, outside the script:

| Views, heights, losses | Order | States | Result |
|---|---|---|---|
| 2, 2, 0 | any | 19,202,257 | Safe, with the same 73 outcomes as the 115,692 scheduled states. |
| 2, 1, 1 | any, and whole states | 7,988,028 | Safe, with the same 11 outcomes as the 1,757 reduced states. |
| 3, 2, 2 | scheduled | 22,481,953 | Safe. |
| 4, 2, 0 | scheduled | 64,302,086 | Safe, in 6.5 minutes and 6 GB. |
| 3, 1, 1, with a [second partition](bugs/bug-con-1.md) | any | 17,168,017 | Safe, in 4 minutes. |
