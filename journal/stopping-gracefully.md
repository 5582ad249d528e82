# Stopping gracefully

**Problem.** To its peers and clients, a node that got SIGTERM looked like one that had crashed. Its partitions waited for the
silence to be noticed and then all changed view at once, and all its clients shook hands elsewhere in the same moment.

**Decisions.** Only these were built; the others were judged by reading the code.

- *Planned view changes, spread over 2.5 s.* The protocol already lets a leader give a partition away. Just saying "unfit"
  would also work, but moves every busy partition in one burst. It is kept for what is left after 5 s.
- *A stopping member accuses itself* in its heartbeats. That needs no new field, and a liar that does so only loses its
  leadership. Two that stop together hand nothing to each other, and when more than f others say so nobody waits. (At first any
  that left too few for a quorum were believed, so two liars could turn a graceful stop into a kill.)
- *Partitions go first to members that have been well for 15 s*, because in a rolling restart the last one is still cold.
- *Clients are told, not cut off.* A client already keeps using a suspected member until another has answered, so no handshake
  is on a message's way. It is a message and not a fourth standing, because the node is still current.
- *The way back is the old one:* 15 s of probation, then 40 partitions a second from each peer.

**In the simulator**, with 97 partitions and a publisher at each member, no acknowledgement takes 200 ms during a rolling
restart of all seven. Killing one member makes one take 400 ms. Graceful stops are also among the random faults: seeds 1 to 1,200
passed with 1,927 of them.

**On real processes**, one run: `rolling-restart.yaml` with restarts 20 s apart, 6,000 partitions, 500 messages a second and
440 clients. It had eight low-priority cores that it shared with other work, so the times are poor throughout.

| | |
|---|---|
| Publishes failed, messages undelivered, violations | 0 of 84,103; 0; 0 |
| SIGTERM until it led nothing; until it had stopped | 2.7 to 3.0 s; 6.8 to 7.6 s (the benchmark's own watcher never leaves, which costs 2 s) |
| Slowest message in the 8 s after each SIGTERM | 403, 667, 124, 240, 389, 487 and 585 ms |
| Slowest message after the warm-up | **1.39 s**, when a member that had been back for 22 s was silent for 1.2 s. No node was stopping. The cause was not found. |

So the target of 1 s was missed in that run, though not during a hand-over. For 10 s or more after some restarts, about one message in a hundred
also took 300 ms. Neither was seen again [on separate machines](runs-on-separate-machines.md), with later code. The starved cores may have been the
cause, or it may have been mended by the way: that was not established.
