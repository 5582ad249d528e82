# NEW-PROGRESS-14: an honest member still accuses another in about one run of a thousand

It is open, and no fix has been tried.

**How it shows.** On 617b77c9, seeds 8100041 and 8102281 break `LIARS_CANNOT_HARM_A_STANDING`, 3 and 7 s after their storms have ended. With f liars, one honest accuser can take a member's partitions away for a while. Nothing is lost.

**Cause.** It has not been traced. Of the four earlier seeds that broke this check, two were bugs ([NEW-PROGRESS-12](bug-new-progress-12.md) and [13](bug-new-progress-13.md)), and in two the check was wrong.

**Test.** `FailingSeedsTest#noHonestMemberIsAccusedAfterTheStorm`, which is the first seed, and is marked as expected to fail.
