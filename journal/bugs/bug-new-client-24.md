# NEW-CLIENT-24: a liar could still have `nextSequence` answer with a lost number

**How it showed.** In two tests, written in a second reading of [NEW-CLIENT-20](bug-new-client-20.md). After a loss, liars showed the lost slice. `nextSequence` answered 2 where the log expected 1, to a running publisher and to a restarted one:

- if the honest members were over 2 s late in saying what the recovery had kept;
- if the first five answers came from the two liars, two members that had yet to enact the recovery, and one that had.

**Cause.** When the question of what was kept timed out, the lost slice was believed. And it was asked only if f + 1 members named the recovery, whereas a quorum need hold only one that does.

**Fix.** `QuorumQuery.askForLastSlice` waits for a quorum that names one and the same recovery, and uses only their answers. A slice from before that recovery counts if f + 1 members say what was kept, or if f + 1 show it.
Otherwise the question is put again, and in the end the call fails with `UNAVAILABLE`.

**Sibling.** `lastWriteOf`, and so a register's read, asked in the same way and now shares this code.

**Tests.** `LostProofsTest#aLostNumberIsNotGivenWhileNobodySaysWhatWasKept`, `norOnTheWordOfTwoLiarsAndTwoMembersThatHaveYetToEnactTheRecovery` and `LastWriteAfterALossTest#aLostTrimPointIsNotBelievedWhileTooFewSayWhatWasKept` failed before the fix.

**Cost.** While a recovery is being enacted, these calls wait until five members within reach name the same one. Publishing takes as many.
