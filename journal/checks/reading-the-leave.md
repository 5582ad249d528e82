# A second reading of leaving

A model that had not written the code read [the safety argument](../../docs/reference/protocol.md#leaving) against f45fd8532, and tried to fork it on paper. **Nothing was built or run**, so no sequence below has been seen to happen.
Line numbers are those of that commit. "Traced" means that each step was followed through the code.

| | The finding | How sure |
|---|---|---|
| 1 | A leaver's signature counts in a `NewView` of the members that stay. With one liar it undoes an acknowledged batch. | Traced. The variant with two certificates is likely. |
| 2 | A period that hides acknowledged messages is conclusive in both verifiers, once a leaver's key has leaked. | Traced. It is older than leaving. |
| 3 | Three invariants of the simulator become weak or empty once leavers' keys have leaked. | Traced. |

Finding 1 was fixed in 22054a7cf, with a test. Finding 2 was [fixed later](../bugs/a-period-that-hid-messages.md), by a stricter rule than the one below. [So was finding 3](three-seeds-that-stood-still.md).

## 1. A leaver vouches for a base

The argument says that the leaver's key has no say in the new views. But `Inspector.verifyNewView` (lines 298 to 311) never asks whether the signer of a `ViewChange` has a seat. `SignatureChecks.keyBehind` (161 to 170) finds the leaver's key, which passes as an ordinary retired one.
A retired key is harmless there only because its seat is among the f. Where a leave lowers f, the leaver is one more. And f + 1 statements that name a base spare its proof.

Seven members become six, so q = 4 and f = 1. B lies and stays, and L lies and leaves, which the first assumption allows. H1 to H5 are honest. A topic's partition is certified up to height h − 1.

1. Batch x at height h is committed. H1, H2 and H3 attest it. B and L add their ATTESTs for the publisher only, who then has a receipt. H4 and H5 have not attested when they learn of the leave. No honest node has the certificate.
2. The nodes start again, and enter a view w that B leads, as it does in its own partitions. H1 to H3 are locked above their heads, so they send `ViewChange`s to all (`ViewChanges` 72 to 77).
3. B makes up the leaf z = (view w − 1, height h − 1, the certified head's hash). B and L each sign `ViewChange(w, z)`. B sends `NewView(w, z, no proof)` with those two and any two honest ones.
4. The inspector counts four signers. No lock outranks z, since locks rank by view first. Two vouch for z, which is more than f, so no proof is asked for.
5. `Core.onNewView` (204 to 212) takes it. `Epochs.honours` (82 to 85) allows a retired key while the partition has no batch of the new epoch. `undoesItsLock` is false, since z outranks every lock.
6. `Chain.pathTo` (381) gives an empty path, so all start w at h − 1. B proposes y at height h. The rekey checkpoint will do.
7. All five prepare and commit y, as neither vote looks at an earlier commit. **Lemma 2 is broken.** H4 and H5 attest y.

`Partition.agreesWithItsCommit` now keeps H1 to H3 from attesting y, and H4 and H5 from ever taking x. Neither side is a quorum with B. So the partition stands until a recovery, and the highest lock in every honest report is y, which gives up the acknowledged x.

**With one lost disk there should be two certificates.** Let x be at h + 1, above an uncertified batch u. B names u in the same way and has it certified in w, which lowers every lock to h. H3 loses its disk, and rejoins on echoes of height h.
H3, H4, H5 and B then certify a rival of x. The rejoining was followed only as far as `Amnesia.rejoinIfSafe`.

It applies to each leave that lowers f, as from 7 or 10 members, in each partition until that has certified a batch of the new epoch. Where f stays, the leaver is among it until then.

**The cure** is one line in that loop: `check(seat.generation().hasSeat(signed.signer()), "a view change is of no member")`. An honest leader hears no leaver, so none of its starts is refused. Old locks still have their proofs, by their own generation.
[The reading of growth](reading-the-growth.md) gave the rule: any count of signatures must ask who had a seat.

**Why nothing found it.** `seats.pml` counts only present seats in `voices`, and its `findBases` demands a prepared base, so it has no vouching. `RetiredKeyLies.improvise` forges starts only in views of an old generation, which are refused earlier. The plots of `NewViewLies` that were read name only true locks as a base.

**Tests.**
- After `BaseBelowItsLockTest`: let seat 0 of seven leave while ATTESTs are held back. Deliver the start of step 3, with seat 0's statement signed under the founding roster. Expect that the inspector refuses it. Today the view should start.
- A story in `VacatedSeatTest` with steps 1 to 7, which must end with x delivered.
- A lie for the seeds: all accomplices, leavers included, vouch for the certified head in a late view. Plant the missing check as a bug.
- In the model, let f + 1 voices name a base that was never prepared. `BUG_LEAVER_COUNTS` should then fail by this path too.

## 2. A period's words need a quorum, and are judged like a certificate

One honest ATTEST proves a batch. One honest word on where a topic ends proves nothing, since up to n − q honest nodes may be behind. Yet `PeriodProof.verifyWords` (246 to 248) and `period.ts` (66 and 67) call the words conclusive with f + 1 keys in use.

1. Of six members, A, B, C and the liar D certify x, which is dated within the period. E and F are a moment behind.
2. Just after the period's end, an app of D asks E and F where the topic ends, with the subject of a period that stops before x. They sign truthfully (`QueryHandler` 307 to 335). D keeps those words.
3. C leaves, and the change is complete. Its key leaks, as the third assumption allows.
4. D adds its own word and one under C's key. That is four of epoch 0, and three keys are in use. The true certificate of the batch before x still stands alone. With the latest roster, both verifiers say that the period is whole and conclusive.

It takes a liar that plans ahead. A retired key does the same among four members, and so does a larger f. The threat model does not mention it.

**The cure** is to call the words conclusive only if those under keys in use, less today's f, are more than n − q of their epoch. With exactly q words of 3f + 1 members, any retired signer would then make an unanchored period inconclusive, so the prover should keep every word that it gets.
Until that is decided, the known issues should say so. **The test** is a vector with those four words, which both verifiers must call valid and not conclusive.

## 3. The changed tests

| The change | Verdict |
|---|---|
| `EndsAsker` | It is right, and the same as before where the members never change. Only words of the latest epoch are counted, and the verifier holds those to that epoch's quorum. The old form mixed them with an earlier quorum, which no verifier does. Neither form keeps the words until keys leak, so neither tests finding 2. |
| `VoteAudit.isDecided` | It is as strict in substance: the same threshold, applied when the ATTEST comes. It now also passes a leaf whose last honest COMMIT was for a descendant, which the old form passed in the other order. Its second caller, `decidedOnDiskOf`, can only demand more of a recovery. |
| The read-back of `admits_cold` | It is as strict about what a newcomer holds. The partitions and the reader's number are the same, and `withOnlyMember` still confines it to that node. With encrypted topics it no longer shows that a newcomer's own app can read, which `admits` does. It has not yet been run to its end. |

**`HonestMembers.isQuorumWithLiars` is too kind after leaves** (lines 109 to 127). It takes the least number of honest members in a quorum of any generation so far, and a leaver whose keys have leaked counts as a liar for ever. From seven to four with one liar that is 1, and from ten to four it is 0.
That is the flaw which made `EndsAsker` fail. Three callers need the answer to be true, so there it passes in silence:

- `AppAudit` 218, `P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM`;
- `RightsAudit` 88, `LOST_RIGHTS_STAY_LOST`;
- `RightsAudit` 104, `NOTHING_IS_DROPPED_EARLY`.

Each should use `isQuorumWithLiarsSince`, from the oldest generation that an honest node was in when the message was sent or the batch was first seen. A bug that is planted only in a late generation would show that they bite again.

## What was tried on paper, and held

- **Neighbouring quorums.** Certificates and locks go through `SignatureChecks.checkVoters`, which asks for the seat and the quorum of the view's generation. Proposals of another generation are refused, and so is an envelope under a retired key.
- **Leavers' keys after the change.** A certificate needs more than today's f keys in use, or an anchor. A lock of ATTESTs needs the same. Starting from the head counts only the heights that members have sent themselves.
- **Two changes in a row, and a lost disk.** The gate and the echoes count present members. A replica that has forgotten a partition honours no retired key there.
- **Recoveries.** The honest signers of a dropped plan are at most n − q of its planners. With today's liars they stay below `quorumWithoutRival`. A leaver can neither report nor be a witness.
- **Several groups.** A vacant seat gives no stamp and no height, so the sorted arrays of `ParentCheck` and `SharedHeight` still yield the right rank. A charter's generation is signed, and both verifiers refuse older views.
- **Evidence.** It takes two votes under one key, and the leader goes by the view's generation in both verifiers. Evidence under a leaver's key is not conclusive. No way to frame an honest member was found, and finding 1 gives none.
- **Clients.** `MemberSet` is asked anew, `AnswersByKey` drops a leaver, and a link to a vacant seat fails. The other counts were only listed.
- **Encrypted topics.** Grants, their wrapping and the readers go by the creator. `SetAccess` and `AllowGuests` refuse to add a reader, whoever the owner is.
- **A leaver's guests.** Their issuers are void, and a name never returns.

One small thing was seen. A guest of the heir may have a grant that the old owner had switched off by forbidding guests. It counts again as soon as the topic passes (`GuestRights` 151), although the guide says that this adds no reader. The heir could allow that by itself anyway.

## What was not read

Mirrors, cold history, candidates, the gateway, `RecoveryFolder`, the catalog's counting of votes, and the other tests that changed with leaving.

## What should be tried on real processes

Points 1, 3, 5 and 6 [have since been run](forking-the-leave.md).

1. Finding 1, from 7 to 6 and from 10 to 9, before and after its cure. Hold the ATTESTs back across the enactment. Then do it with a wiped disk, and compare the receipt with what is delivered.
2. Finding 2, with two nodes paused for a moment at a period's end, and the file given to `tally verify` and the page.
3. Start a leaver's node from a copy of its folder from before the leave, beside one liar. Point at those two a client with the old roster, a guest's gateway, a mirror, and a node that has lost its disk and its roster.
4. Keep a following group down through one leave, and then through two. Start it while only the leavers and a liar can reach it.
5. Run `tally recover` on real folders from 6 to 5, with a signer that leaves, a late reporter, and a dropped plan that leavers complete.
6. Force a second leave past `tally` with offline votes, and cut the power of all between the two.
7. Let the owner of an encrypted topic really leave, and pass the topic on. The heir and a guest of the leaver must get nothing, and the old readers everything.
