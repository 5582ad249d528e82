# KB-5: a recovery's signers must choose between two rival locks

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** All certificates of an acknowledged batch are lost, and one backup has its lock. A liar reports a rival lock of the same view, which a leaked retired key completes. `sign` refuses, and names both members. An app's receipt settles it. Without one, the wrong choice loses the batch.

**Why no rule can choose.** Call the members A to G, and let A and B have retired their node keys. Lock x has the votes of A, B, C, D and E, and D reports it. Lock y has those of A, B, C, F and G, and F reports it. C led the view. All other disks are empty.

- In one history C and F lie. x was certified and acknowledged, G was shown y, and the leaked keys of A and B completed y later.
- In the other C and D lie. y was acknowledged, E was shown x, and the leaked keys completed x.

Both stay within f liars, and leave the very same folder. The two batches claim the same offsets, so no plan can keep both (P2). Whichever it keeps, it loses an acknowledged batch in one history. Storing more would not help, since the disks that knew more are the lost ones.

**Rules that were weighed,** on paper.

| Rule | Why it fails |
|---|---|
| Prefer the lock with fewer retired keys | The true lock was made before the change, and may have as many. |
| Drop the lock of a reporter that has voted for both with its present key | Neither has, above. And an honest replica does so: it prepares a batch, adopts a rival's lock, restarts, and prepares on top of that (Lemma 1). So a liar only has to forge the longer lock. |
| Demand the COMMIT votes too | The backup may be from just before they came, and a lock must be kept even so. |

**Test.** `RivalLockInAReportTest#theAuthoritiesNeedNotGuessWhichOfTwoLocksWasAcknowledged`, marked as expected to fail.

**How it left the list.** [A second check](../outside-the-promises.md) found that it takes more than f faults. It is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults). `RivalLockInAReportTest#ofTwoRivalLocksThePlanKeepsTheOneWhoseReportTheAuthoritiesLeaveIn` has taken the marked test's place.
