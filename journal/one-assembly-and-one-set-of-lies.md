# One assembly, and one set of lies

This page amends [simulating the exchange](simulating-the-exchange.md), [injecting faults](injecting-faults.md) and
[the threads of a node](threads-of-a-node.md).

## The assembly

**Problem.** The node and the simulator each wired the replica, the store and serving together, and the two had drifted apart.
The simulator imitated the scrub, the repairs and the watch on disk space. It never gave the store its turn after a sync, had no
bound on a peer's queries or on the slices that wait for the replica, and forgot its evidence at each restart. So a seed that
passed said nothing about any of those.

| Option | Verdict |
|---|---|
| Share only the routing of the replica's effects | Every seed would keep its fingerprint, but all of the drift was in the rest. |
| Run the whole `Node` on simulated threads and sockets | It needs a simulated Netty. The inboxes and the backlog's throttle share out processor time, which the simulator does not have. |
| One `NodeAssembly` on a `Platform` of time, threads, disk and network | Chosen. |

The assembly has no clock, thread, socket or log of its own, and the architecture test checks that. What the real node tells its
operator and what the simulator checks are the same events, so both are a `NodeObserver`.

The shipped code grew by about 360 lines, which are the two interfaces and the real node's side of them. Every fingerprint changed.
All 192 of the simulator's tests and 400 seeds passed at the first attempt, so the drift had hidden no bug that they find.

Two things remain the simulator's own. A story that fills a disk has the node look at once, and not up to half a second later.
Its scrub takes two small steps a second, so that a round ends within a run.

**What a larger sweep found.** The scrub did not read the state file. In seed 7222 the newest one rotted, and the scrub reported no damage.
The next restart fell back to the older file, whose journal had been reused and whose history had expired, with no peer left to help.
Keeping the journal and history for the older file would cost disk space on every node. Instead each round now ends by checking the
newest file, and saves the state again from memory if it is damaged. The price is one read of that file in a round, during which an archive pass waits.

## The lies

**Problem.** The simulator had 74 lies and the real faulty node had 13 lying faults, written apart. Equivocation, censorship, forged
certificates, false trim points and rogue apps each existed twice. Some lies existed only on real processes, where no seed replays a failure.

| Option | Verdict |
|---|---|
| Share only the forging of proofs | Each attack would still be written twice. |
| Give the real node all that the simulator knows | It would have to keep every batch, at the rates of a benchmark. |
| One `Liar`, on a `LiarHost` that chooses the lies and says what is known | Chosen. |

A `Fault` of a real node is now a set of `Lie`s, each with a probability. `SwitchedHost` has the table. Eleven lies are new to the
simulator: votes for a rival, withheld envelopes, news and acknowledgements, three kinds of spam, false answers to unseen slices,
forged answers to queries, and two false statuses. Where both sides had a lie, it has the variants of both.

No `Fault` selects the simulator's other lies, such as those about new views. Three families cannot run on a real node at all, because
they need raw bytes on a link, a peer's inspector, or stolen keys. They take those as arguments, so the real host has no empty methods.

Two of the new lies leave a liar nothing to tell the others with, so only one seed in twenty draws each.

**What the merge found.**

- The real node's spam signed its bad envelope for the next group. After a change of the roster that throws in the liar, if there
  is no such group. The envelope is now signed with a key that is nobody's.
- A liar crashed twice on its accomplices' extreme values: when it made a rival of a proposal with the largest date, and when it
  answered a slice with the largest sequence number.
- One of the newly drawn seeds kept a change of keys from ever being complete, with lies that were all old. Two liars withheld the
  checkpoint and asked for every view. Each honest leader handed the partition back to its first choice before it had made the
  checkpoint, and its one ask with theirs was f + 1. Its story fails with a probation of 2 s, and not with the default of 15 s. The rule that no
  change is planned while blamed work waits ends it: see [attacking the vetoes](attacking-the-vetoes.md). The search began in the
  wrong group, whose liars were passing idle partitions between them and harming nothing.

## One plotter

The run's report and the page of results each drew their own SVG. `Plot` now draws both, with its key inside the picture, so that it
needs no style sheet.
