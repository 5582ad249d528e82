# Reading the late member's rules

A model that had not written the code read `Shortage`, `HeldVotes` and `Vetoes.mayVote` at b87fc61e7, against safety, P7, P8 and P9. [Their page](../a-late-member.md) has the design. It found no wrong answer and no loss.

## Found

| Find | What was done |
|---|---|
| **P8: two liars and one busy host kept every named publisher from starting.** The liars vote, so the slow member takes itself for spare, and says that it is catching up for as long as its host is busy. They answer no client, so only four members could date a publisher's start. | A node that has only stepped down now signs its standing as current. `StartOnOneConnectionTest#aNamedPublisherStartsThoughOneMemberHasSteppedDownAndTwoLiarsAnswerNoClient` fails without that. |
| **P9: two liars could make a returning node go through all its kept proposals at each tick.** They decide whether a quorum votes without it, and each release of its votes tries every open leaf again. The cost was not measured. | After a release it votes for a second at least. `CatchUpPaceTest#liarsThatComeAndGoReleaseItsVotesOnlyOnceASecond` fails without that. |
| No unit test showed that a needed node turns clients away at all, or stops doing so. | `LateMemberTest#aNeededMemberThatHasLoadToShedTurnsClientsAwayForTwoSecondsOnly` |

## Left as it is

- **The first cure covers only what a home relays:** dates, the last recovery, the roster and the end of the governance log. A question that goes to each member, such as a publisher's last slice or a partition's end, still gets no answer from a node that has stepped down.
  Beside two silent liars it fails aloud, or is marked as possibly stale, until that node keeps up again. The whole cure is a fourth standing on the wire, under which a node answers questions and takes no traffic. It would also end `turnsClientsAway` and its threshold. This was read and not run.
- **A leaf that was prepared just before the votes were held is not tried again at their release.** If the quorum fails in just that moment, the batch waits for its partition's timer. That costs time only.
- **A liar can say that it has stepped down,** and so keep a needed slow node from doing so. The group is then as slow as it was without the rule.

## What holds

- **Safety.** The veto only skips votes. A held replica certifies on a quorum's attestations, through the same checks as any replica that missed a round. A held leader cannot back its own proposal, so it stops proposing in that view.
- **P7.** Stepping down never makes a node current. The signed standing is the one that its heights give, which a slow node that has not yet stepped down signs too.
- **P8, for the votes.** Only batches that raise a certified head count as fetched, so liars cannot prolong the hold with useless replies, nor can a full disk. It ends with the gap to the honest members.
- **The 100 slices a second** are not a tuned figure. They cost a node under 1% of a core, so the threshold only tells an idle node from one with steady traffic. It counts no subscribers and no bytes, so a needed node with only those keeps its clients.
  A liar's apps can supply that load, and two silent liars make a node needed. If its turns are late too, it then turns clients away for 2 s. The time until the next such chance doubles, up to 64 s.
