# Letting a member leave

A consortium that lost a member for good had no fault to spare, and could not expel a liar without finding a successor. This page is about the replica's part in changing that. It builds on [growing](growing-the-exchange.md).
[The protocol](../docs/reference/protocol.md#leaving) has the rules and the argument.

## What becomes of the seat

| Option | Verdict |
|---|---|
| Number the seats anew | No. Slices, rows, counters, evidence and data folders all name a seat, and would each need the generation beside it. |
| Give a vacant seat to the next newcomer | No. That node would be shown its predecessor's counters and start with amnesia, so it would need a quorum of others to rejoin, and one liar could halt five members. |
| Keep the vacant seat in the order of leaders, as a member that is always down | No. Every partition would skip it for ever, and it would use up one of the f members that may be shunned. |
| **A vacant seat stays vacant, and views go by the occupied ones** | Chosen. Arrays stay by seat. The price is 31 seats in an exchange's life, after which only successors can come. |

A leave is a replacement by nobody that also begins a generation. So the retired key, the void credentials and the rekey checkpoint came from changes of keys, and the restart, the first view and the gate from growing.
The replica needed no new rule for votes, locks or views, and what safety rests on did not grow by a line. About 25 places took the number of seats for the number of members.

## How many may lie

The first thought was that growing's promise could be read backwards: the larger f holds until the change is complete. It cannot. From 7 to 6 an old quorum without the leaver and a new one share two seats, so two liars that stay fork the log in the first new view.
The model does that in `larger-f-kept`. The smaller f holds from the enactment on, and the leaver may be the second liar. That is the usual case, since a liar is why one lets a member go.

From 5 to 4 the logs would bear a lying leaver beside one other liar, as five members' quorums share three. But two ATTESTs make a replica attest, so the promise stays at one until the change is complete.

Once it is, a leaver is just a later liar whose key is not in use. The model needed no new step for it: the seats of each generation and the later liars became sets. Its 25 searches take 38 s of CPU.

## Starting from the head

A change of keys forbids the short way to start a view, and a leave retires a key. With that rule each of 6,000 partitions would have shown its lock in a `NewView`. The rule guards against a forged certificate that lowers a lock by naming a late view.
A leaver can name only views of its own generations. In the last of those it is one seat, and an older one's views rank below any lock that has passed the gate. So `Epochs.lastRetirement` leaves leavers out. The gain in seconds was not measured by itself.

## The leaver's last service

The leaver may be the only honest node with the enactment's certificate. If it then stops, and a liar keeps silent, three of five are left with a committed change that they can neither certify nor get past.

| Option | Verdict |
|---|---|
| Keep its replica running for a while | No. A replica that goes on after a resize is what growing got rid of, and "a while" is a guess. |
| Keep its port open, since the others call it | No. Those that know no longer call, so it could not tell when to stop. |
| **It calls the others until a quorum refuses its key** | Chosen. A refusal is the fact that it waits for, and a connection that opens carries the proof. It does so at every start, so a crash in between is survived. |

In random seeds the others nearly always know first. `VacatedSeatTest` has the story in which they do not.

## Recoveries

Two faults were found by reading, before any seed ran. Both come of a quorum that falls.

- **A dropped plan.** One member's word was enough for a recovery that the present quorum had signed with keys in use. After 6 → 5 → 4, two honest members that had signed a dropped plan and one liar are that quorum, and a leaver's key makes up the four that the plan needed. It now takes the planners' quorum too.
- **A signer that has left.** A reporter that came late could not enact a plan, because nobody can sign again for a leaver. The smaller quorum of present keys is now enough, for one generation. From 6 to 5 the quorum stays 4, so another reporter must sign.

`Reattestation` cut a certificate down to the present quorum, which after a leave is too few for the batch's own generation. A batch of a generation of which less than a quorum is left cannot be certified anew, and is shown as lost.

## Shares

The first version let the limits that no quorum has set rise with the smaller n. A leaver's messages stay until their topics trim, so four members' shares and the fifth's would have been 120% of what the disks were planned for. A leave now raises no share.

## Growing's loose ends

- **Seed 8116 was a needless stop.** A subscriber had read five batches without a quorum. A second seat came, and it went back to check them, but they had been trimmed, so it stopped with `UNVERIFIABLE`. It had thrown away the one thing that could tell: the certificate, which was still conclusive.
  It now keeps the proofs that its unconfirmed reads rest on, and judges those again under the new roster. It stops only if one of them fails.
- **A recovery that opens a shut gate needs every founder's report.** `tally recover sign` already refuses to sign without every member's report, unless that member is named as one whose messages may be lost. So only the argument had to say that a quorum is not enough there.
- **The planted bugs that had never been run** were all caught, nine of them.

## A seat waits for its member's word

A liar could enact an approved seat while the newcomer was days behind, and then fall silent. From 4 to 5, and from every 3f + 1, that halts the group. Only `tally` had refused.

| Option | Verdict |
|---|---|
| Replicas prepare the enactment only once the candidate has told them that it has caught up | No. Group 0 does not hear the other groups' candidates, and a vote that rests on what each has heard gets honest leaders deposed. |
| Serve the candidate before the quorum's approval, and let the last members approve afterwards | No. With f + 1 honest approvals the liars can make up the quorum, and with fewer the liars alone decide who is served. |
| A second vote, after the catching up | No. It doubles the work of every office. |
| Each of the candidate's nodes signs, and `tally roster enact` collects that | It needs no further step, and rests on the nodes' own facts. But it takes a new question, a new record, and a signature for each of up to 1,000 groups. |
| **The newcomer's authority signs an acceptance, which the enactment must carry** | Chosen. It is one more vote in the same list, so no layout changes, and every proof of a seat now shows its member's consent. The price is one file to send. |

The acceptance names the exchange, and neither the proposal nor the seat. An authority key gets only one seat, ever, and a newcomer's roster file may be too old to tell which that will be. A newcomer that accepts too early is one failed member, as it would be if it were down.

## What the simulator found

Three runs in four with `--resizes` now have leaves. Each of the twelve planted bugs of leaving was caught, three of them by seeds.

| Code | Mixed seeds | Failed |
|---|---|---|
| The first | 200 | 8 |
| After those | 300 | 0 |
| With the acceptance | 1,000 | 6 |

None of those failures was a fault of leaving.

| The failure | Its cause |
|---|---|
| Two crashes | A simulated liar that had left signed for an epoch that it did not have. |
| Five refused announcements | The simulator announced an encryption key for a founder that had just left. |
| An encrypted publish that was never acknowledged | One of the topic's readers had left, and publishers seal nothing under a key that a former member has. That is as documented, but nothing told the owner. `tally` now lists those topics, and the simulated owner gives them new keys. |
| Four stores that were never mended | The simulator waited for a node whose member had left. |
| An ATTEST without a quorum of COMMITs, in a run that only grew | There were five. The last two came from liars, one of which had just turned, and the audit had judged only at honest COMMITs. |
| A fenced publisher, before any resize | It has the symptom of the open CLIENT-611, with the clocks apart. |

## What a second reading found

**A fork.** A model that had not written the code saw that `Inspector.verifyNewView` took a `ViewChange` under any key that a seat had ever had, as it must for a retired key. From 7 to 6 the leaver and one liar are the f + 1 that name a base without its proof, so they could pass over an acknowledged batch.
The model had that very bug as `BUG_LEAVER_COUNTS`, and I had taken the code to be free of it because nobody hears a leaver. But a `NewView` passes words on. No simulated liar did that with a leaver's key. The inspector now requires a seat. The test of that was not seen to fail without it.

My own reading found that a recovery which is enacted after a signer has left dropped that signer's approval, so that nobody could have been shown it afterwards. The approval now goes with the others.

Three seeds, 700546, 700555 and 700566, failed `PROGRESS` with `--resizes --mixed`, and three invariants had become weak. [A later page](checks/three-seeds-that-stood-still.md) has their causes, and the lie that was missing.

## What is left

- [Later, 2,927 fresh seeds with resizes ran](checks/final-sweeps-with-resizes.md), and five failed for other causes. On the merged code only about 1,150 had run. Two more of them failed a check that took the quorum of any generation for words of the present one, and pass since it takes theirs.
- **A period's proof can hide messages once a key of its epoch has leaked.** The second reading traced that. It has [since been mended](bugs/a-period-that-hid-messages.md).
- A hasty second change still halts a partition until a recovery, and only `tally` refuses it.
- `tally recover` has since [been run across a leave](checks/forking-the-leave.md#5-a-recovery-across-a-leave) on real folders. Its refusal does not say that a signer has left.
- A vacant seat has no limit in `DiskShares`, so that what its apps had under way can be inherited. No test reaches that.
- No simulated group is added after a resize, and no simulated liar lies to a candidate.
