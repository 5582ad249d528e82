# NEW-PROGRESS-8: a liar can overrun its share of the disks by the locks of the last minutes

This is open. It is what is left of [KN-LOCKS](bug-kn-locks.md).

**How it shows.** With a share of 1 MiB, two liars saved up locks for about two minutes and had 150 MiB logged. A lying leader without locks gets at most 135.

**Why it stays.** A lock may have been committed somewhere, so no replica may refuse it.
By the page of KN-LOCKS the overrun ends at about seven minutes of 8 MB a second, which is 3.4 GB. Trimming gives it back.

**An attempt that failed.** A voter went on counting an abandoned batch against its leader's 64 MiB, until the partition's next certificate or for ten minutes. Checkpoints and governance were exempt. The liars then got 64 MiB logged in place of 150.
But honest leaders abandon batches too, at each change of view while votes are lost. With four members and the account cut to 256 KiB, 40 s of that filled every account. Nothing had been published 120 s after the network healed, where it takes under 3 s without the rule.
The likely reason is that a new leader proposes records before a checkpoint, so the refused batch keeps out the certificate that would end the charge. That is worse than the bug, so the rule was taken out.
Not tried: letting one batch at a time through a full account, which would still leave the liars some hundreds of MiB.

**A second attempt that failed.** A replica took no prepared lock with a slice of a member that is past the voters' margin, until more than f leaders in a row had failed there. It must take one in the end, since an honest member may hold it.
The test then had 130 MiB logged in place of 150, and passed. But liars who showed their last 30 locks at once, just below the margin, had all 150 logged as before.
And liars who showed twelve locks to one honest member, and then withheld their votes, held up those partitions' honest messages for 4.5 s in place of 1.4. In that run a lowered limit stood in for the full share.
So the rule would have narrowed the overrun without ending it, at a price in P8 that liars choose, and it was taken out. To end it, every voter would have to count what any f + 1 have prepared and let go of, which no message tells them.

**Tests.** `SavedUpLocksTest#norDoTheLastMinutesLocksOverrunAShare`, and `#publishingResumesSoonAfterHonestLeadersHaveAbandonedManyBatches`, which any fix must keep passing.
