# Admitting a member: proofs, clients and commands

[growing-the-exchange](growing-the-exchange.md) has the replica's part of a new seat. This page has the rest: what a proof means once there are more members, how a running client follows, and what `tally` refuses.

## The problem

The number of members was fixed at the founding, and so every verifier, client and command took n from the roster and kept it. A prototype that changed only the replica grew from 4 to 10, and showed what that would cost. A client would keep a quorum of 3 among 10. Evidence would name as a view's leader a member that had only followed. And ten members would each keep a founder's share of the disks, which together is 125% of one.

## A proof names its own members

| Option | Why not |
|---|---|
| Judge by the present n | Every old receipt becomes invalid. In `two-proposals` evidence it frames honest members. |
| Judge by the header's epoch | A batch that was locked among four can be certified among five, and evidence has no header at all. |
| A new field in the leaf | It changes the layout of every vote, for a number that the view can carry. |
| **Bits 32 to 39 of the view** | Chosen. No layout changes, and all stored views are of generation 0. |

Three rules came out of writing the vectors, and none was in the design.

- **An accuser can leave the changes out of a file.** The verifier then has four members, and a view of five. So a view of an unknown generation has no leader, and such evidence is invalid. A verifier of an earlier release does not know that, and can be made to blame a follower. Nothing in the signed bytes could stop it without changing every vote, so the guide says to replace those first.
- **An added group's first keys count from epoch 0, whenever it was chartered.** In a group chartered by ten members, three liars could therefore sign a "quorum" of generation 0, and no rekeying would ever outdate it. A view must now have at least as many seats as its group's charter.
- **A charter and a new seat can be signed for the same members.** The log takes only one of them, but a node may hold the other in a file. Such a group has a placeholder in the new seat, whose key verifies nothing. Dropping the charter instead would have taken a running node's own group from its roster.

The prototype gave every new seat a former holder whose key verifies nothing. That made each reader of key periods see a retired key that never was, and needed a special case for the newcomer's first start. A new seat now simply has no key before its epoch.

Each generation is a `Generation`, which answers for the quorum, the voters and the leader. Vacant seats would change that class and no caller. A view has room for 256 generations, of which growing uses at most 28.

The two verifiers agree on 105,879 damaged, forged and crafted files, where a quarter of the forged changes add a seat.

## A client asks for its quorum each time

| Option | Why not |
|---|---|
| Start the engine again, as a node does | Every future, position and publisher ID would have to be carried over. |
| Replace `MemberSet`, and restart open queries | Each route, ranking and query holds it, and their checks have state. |
| **One `MemberSet` that follows the roster** | Chosen. A query that is open when the proof comes keeps its answers, and asks the newcomers too. |

That last case is the usual one, and not a race: every command with an old profile sends its first question to four members, and learns of the other six from the first answer. `QuorumQuery` now takes its threshold as a function, so that no caller can pass a number that goes stale. Two such numbers were hiding in the counts of witnesses for a recovery, where "no more than the members that I can ask" had been stored as 4.

## What `tally` refuses

**Shares.** The design had `tally` refuse until a quorum had lowered the limits. That refuses the very first growth of every exchange, since the founding limits fill the disk exactly. The limits that no quorum has set now follow the present n, and the proposal shows them falling. What is refused is a step that would leave a member above its new share, because its publishes would fail.

**Offline approvals.** The design refused them, since an office without a network cannot see whether the last change is complete. But then a member that keeps its authority key offline, as the guide advises, could never approve. The check is made by `tally proposal submit` instead.

**One halted node.** The design refused a resize while any node is halted for a recovery. One liar could say that for ever. Every refusal now takes the word of more than f nodes, or too few voters for the larger quorum.

**A newcomer that has not caught up** is refused only if a group holds over 1 GiB, or lacks the larger quorum without it. A small exchange can enact first and start the node afterwards.

None of these checks binds a liar, who can enact as soon as a quorum has approved. From 4 to 5 it can then fall silent, and the group waits for the newcomer. An enactment that needed the newcomer's own signature would close that, at the price of one more step for every admission. It was not built.

## How many faults are borne

`status` prints the least of the votes to spare and the liars that the log is safe against. The first guess for the second was the smaller f until every node is done. A member that is down is never done, so an exchange of seven would have said "1" for ever after one machine died, and for the wrong reason. A node that has not finished can be shown a forged lock of the generation before, so it counts as one fault.

The second guess never let the number fall below the f of the generation before. A model that had not written the code showed that to be false at nine members: a founder that has slept since there were four makes up that roster's quorum with two liars, and three keys are more than f. The floor is now the f of the oldest generation that such a node may be in.

The same reader found that the proof of a period, which was written at the same time as this, counted a lying newcomer's word towards the quorum of an epoch before its seat. Certificates had that rule, and the new kind of file did not.

## On real processes

`admits` in the promise check grew four members to ten under the library's and Kafka's clients, with one, two and then three lying founders. The power failed for all while a newcomer was joining, during an enactment, at the restart and during the rekeying, and one member missed a change. The checker found no wrong answer in 226,449 acknowledgements and 500,399 deliveries, and no patient publisher failed. A Kafka producer with a short timeout lost 7,313 sends.

That run is not a pass. Its last step, which reads each member back alone, never began, because the scenario had given the newcomers no profile. The machine's load average was between 100 and 200, so none of its times means anything.

The mended scenario passed from four members to six, with a liar and a power cut at the restart (`admits seed=4 steps=restarting+nowhere`). All 28,263 publishes were acknowledged, and every honest member was read back alone.

`admits_cold` got as far as five members, a recovery among them, and the sixth's catching up, and was then stopped. Encrypted publishes waited up to 196 s after that recovery, which the checker calls a stall. Each topic's wait ended with the `tally topic readers` that gave it a new key, and those commands took 20 to 35 s each on that machine.

On the merged code (41833d26b), with ten or twelve cores each, both scenarios ran to ten members.

| Scenario | Result |
|---|---|
| `admits seed=70805` | **It passed,** with liars at each size, 48 kills of nodes and a recovery. 104,819 publishes were acknowledged, and 588,043 messages read back. The longest wait was 6.8 s. Only Kafka's impatient producer gave up, on 487 records. |
| `admits_cold seed=70804` | **It failed at its last step.** The scenario reads each member back with that member's own app, and the newcomers are no readers of its encrypted topics. The nodes rightly refused them 138 times, and the checker counts all that they could not read as lacking. It objected to nothing else in 383,989 acknowledgements, and the longest wait was 18 s. So nothing shows yet that the newcomers hold those topics whole. The scenario needs a founder's app for that step. |

The demo got no step for this. It promises seven processes, and an eighth member would add a start, five votes and a restart to a tour that is meant to be short.
