# A second reading of growth

A model that had not written the code read [the safety argument](../../docs/reference/protocol.md#growing) against the change at a075d88eb, tried to fork it on paper, and then ran it on real processes. It had three quarters of an hour.
It found no fork of a log. It found one wrong verdict of both verifiers, and three lesser faults. All four are fixed.

## What was found

All four were found by reading, at the places where growth meets a mechanism that does not count votes of a view.

| The fault | Why it mattered | The cure |
|---|---|---|
| The words in a period's proof did not have to come from seats of their epoch. | From 6 to 7, an old liar, a lying newcomer and two honest nodes that had not heard of the seat passed for 4 of 6. Both verifiers would have called a period whole that hid what the other five had acknowledged. | Both require the seat. |
| A recovery's supplier took a newcomer's vote for a batch of an earlier generation. | One liar could make the new certificate invalid, and the intact batches before a rotten one would have been shown as lost. | The vote is passed over. `ReattestationTest` failed first. |
| A candidate stamped its folder with the seat after the last of its roster file. | With an older file it learned of the next seat, started again, and refused its own folder as another node's. | It hears a quorum first. If a rival gets the seat, it says to delete the folder. |
| `status` never counted fewer liars than the generation before bears. | A founder that has slept since there were four is a whole quorum of those with two liars, and three keys are conclusive up to nine members. | The least is the f of the oldest generation that an unfinished node may be in. |

The first two have one shape. Certificates are checked in one place, which knows the generation, and these two count signatures by themselves. **Any new count of signatures must ask who had a seat, and not only how many it takes.**

## What was tried on paper, and held

- Every use of `quorum()`, `maxFaulty()` and the number of members in shipped Java was listed. Those in the replica go by its one size, and the client's are asked anew. The rest were read in place where they judge something old.
- Later liars forge a lock of the founders in the views of a later recovery, which would outrank the base. `Epochs.honours` and `RecoveryBases.disowns` refuse it, since the proof's age is capped at its generation.
- They finish an abandoned plan that one honest authority has signed. Such a plan needs more than f witnesses.
- They sign a charter as all the founders, which takes 13 members. Its group has no more keys than f, so nothing in it is conclusive.
- They bring a longer chain of changes to a verifier that has the true one. Only the changes after its own epoch are applied.
- An accuser leaves a seat out of a piece of evidence, or adds one. The leader goes by the view in both verifiers.
- A liar proposes a seat at level 3, to make this release and the last differ over a charter. The proposal fails at its first vote in both.
- A newcomer loses its disk and its roster, and is a candidate again. Its permit is used up, so it rejoins with amnesia.
- A candidate's proposal is rejected or expires. Each answer is checked anew, and not only the connection.
- The gate was changed during the reading to go by a partition's placement. That height is the same on every node and at every replay, and no replica hosts a partition before its catalog has passed the enactment.

Four checks of the simulator had been changed with the feature, and were read too. Each was wrong for sizes other than 3f + 1, and is unchanged for founders of those sizes. One is kinder than it need be: after a growth to seven, a recovery always keeps four disks, where three would do once the change is complete.

## What was run

The promise check's rig ran [a story of its own](reading-the-growth.patch) twice, with `groups=2 rate=60`, under the library's and Kafka's clients. The machine's load average was 120 to 230, so the times say little.

| Commit and options | What happened | Result |
|---|---|---|
| a075d88eb, `lying=0 steps=asleep+wiped+rebuilt` | One founder was down while the others went from 4 to 7, with no wait between the steps. It returned with the founding roster, and was then needed for the quorum. Next a newcomer lost its disk, and a founder its disk and every later roster. | All rejoined, and the checker found nothing in 65,810 acknowledgements and 517,938 deliveries. **The run failed all the same:** the story had issued no profile for two newcomers, so the last reading of each member never began. The story is mended, and was not run again. |
| 039b7e0c6, `lying=1 steps=midway+early` | One founder lied. From 4 to 5 all lost their power just after the enactment, and the newcomer its disk and its roster too. Later it lost both again. | No violation in 22,138 acknowledgements, with each honest member read back. |

Kafka's producer with a timeout of 8 s gave up on 109 and 21 records. In the first run 81 of those came before any step, and 28 at the first. No publish of the library failed.

## What was not reached

- Nothing was run with cold history, encrypted topics, a recovery, more than seven members, or nodes of the last release. Those were read only in part. Mirrors came later, and were not read at all.
- The cures in the verifiers, the candidate and `status` were read, and have their authors' tests. These runs did not reach them.
- No liar lied to a candidate, and no hasty seat was forced past `tally`.
- A recovery that opens a shut gate has a quorum that need share no honest member with the generation two before. By reading, it can lose a message that only absent founders hold. So every founder should report.
- The warning before a change of keys counts a new seat as a retired key. By reading, it warns too early and names the wrong members, and is never too late.
