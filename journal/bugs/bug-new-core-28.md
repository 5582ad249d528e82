# NEW-CORE-28: a lost revocation also barred the apps of decisions that were kept

**How it showed.** A review of the first fix of [NEW-CORE-17](bug-new-core-17.md) found it, and a test showed it. A member retired one ID of an app, and later revoked another app. A recovery lost only the revocation.
The first app could then begin no named ID in that partition, for good.

**Cause.** A partition kept one set for all the credentials of a member that had ever had a row ended, under the height of the last such decision. To lose that one was to lose them all.

**Fix.** `EndedRows` keeps the last four decisions apart, each with its own set, and only the oldest stands for those before it. A loss of four or more is what remains of NEW-CORE-17.

**Tests.** `LostRevocationTest#norIsOneThatHadAnIdRetiredEarlier`, which fails without the fix, and `EndedRowsTest#aLossBarsAllThatItLostAndUpToThreeDecisionsBarNothingElse`.

**Cost.** See NEW-CORE-17: up to 605 bytes in a checkpoint for each member.
