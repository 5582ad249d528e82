# KN-6: a publisher whose clock was ahead at its start never resumed

Also found as [CHK-5](bug-chk-5.md). The fix for [NEW-CLIENT-4](bug-new-client-4.md) has since replaced the part that gave slices up.

**How it showed.** An app started before its machine had set its clock. With the clock right and all members well, nothing was acknowledged and no error came.

**Cause.** `PublisherIds` renewed only an ID that was near its expiry, and never one that expired too far ahead to be taken.

**Fix.** It renews that too. Slices that were already signed under it could be logged when its time comes, and no proof can exist before then. So once the members refuse them, and both the clock and the partition's certified time
show the ID to be far ahead, they end with `OUTCOME_UNKNOWN` and the rest go on.

**Not mended.** An ID that the app dates itself is still refused in a partition whose certified time has passed it, since P4 rests on that. It fails with a proven `ID_EXPIRED`, whose text now gives the certified time.

**Test.** `PublisherClockCorrectedTest`.

**Cost.** None.

**Second reading.** By reading, no message is doubled or called absent, and no partition comes back to an ID that it has left. But a slice that is given up can be logged after later messages, which a test shows: [NEW-CLIENT-4](bug-new-client-4.md), since fixed.
No fix is possible for an ID that the app has dated before the partition's certified time. A checkpoint of that partition already proves that nothing more is logged under it, and apps may have sent its messages again on that proof, so taking it would double them.
Nor can the library give it another date, since the date is part of the ID by which a restarted job recognises its own messages. Nothing is lost or left unanswered, and `ClocksSetBackTest#anIdThatTheApplicationDatedFromTheTrueTimeIsProvenToHaveExpired` shows the proven failure.
