# Confirming a revocation

**The problem.** With group 1 paused, `tally credential revoke` said "It took effect" and exited 0. Group 0 was then paused and group 1 woken. Over 15 s later the revoked app published
in group 1 ([NEW-CORE-40](bugs/bug-new-core-40.md)), and read another app's new message there. A single node that lagged in the governance log leaked in the same way ([NEW-CORE-73](bugs/bug-new-core-73.md)).

**Options.**

| Option | Outcome |
|---|---|
| A lease: a group stops when it has not heard from group 0 for some time. | Not built. To pass the old test it had to be under 45 s, and every group would stop that soon after group 0. |
| Make the confirmation true: wait for a quorum of every group. | Chosen. What was false was the command's word, and a group that has not heard cannot know better. |
| Wait only for changes that narrow a right. | Not built. "It took effect" is as false for the others, and a list of the harmless kinds would have to be kept right. Only the creation of topics is exempt. |
| Wait in the commands alone. | Not built. A program that revokes through the library would have had the same false answer. `DecisionSpread` serves both. |
| Ask each node's status for its governance height. | Not used. That height is not yet synced, an app that has just revoked itself may not ask, and a lost branch can be as long as the kept one. The stored head's certificate settles all three. |

**Reading.** A node shows no batch that names a governance height which it lacks. That needs no clock. To end such a subscription with an error would have been less code, but up to f honest nodes
lag for a moment after every decision, and their readers would all have moved. So the subscription waits. The height by which readers are judged rises only after a turn's notices have ended the
forbidden subscriptions. That closed a further leak: a message in the same turn as the revocation went out first.

**A silent parent.** Group 1 can have 84 groups below it, and while it was down none of them could have confirmed anything. They now ask the next ancestor. The first design did so whenever stamps did not come back.
But while group 0 is down no stamp comes back anywhere, so all 588 nodes below group 1 would have dialled each of its nodes. A parent therefore answers every stamped question, if need be without the stamp, and only silence counts.

**Retired keys.** A cut-off group trimmed by an outdated retention, on stamps from three leaked retired keys of group 0 and two liars. To that group they are a quorum of its parent, so no rule in the node can refuse them.
The fault was that each change had been called complete without that group. It now takes a quorum of every group, after which the unaware and the liars are at most 2f. A node also drops a seat's stamps and offers when the seat changes.
`StampsOfRetiredKeysTest` shows both sides of that line.

**What it costs.** A decision takes one more round of questions to every node of the exchange, repeated every 100 ms until each group has it. A script that revokes while a group is down now fails. Each delivery makes one more comparison. None of this was timed.
