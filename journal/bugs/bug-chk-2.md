# CHK-2: a dead or censoring leader kept out every message whose ID had under a minute to live

**How it showed.** With one member down, a job whose IDs lived for 45 s logged none of 88 messages in the partitions that this member led.

**Cause.** Nobody was timed for an ID that was not valid 60 s either side of the replica's clock, so that no app could depose an honest leader whose clock differs. With no timer, not even a dead leader was left.

**Fix.** Every slice that is valid by the replica's clock is timed, shown and passed on. An unfit leader is left for it at once. Near either end of the ID's life a fit leader gets 5 s more, and is replaced but never accused.
So a lying leader can delay such a message by about 6 s. An ID with less than that to live may expire meanwhile: no replica can tell that liar from an honest leader whose clock is ahead.

**Test.** `IdsInTheirLastMinuteTest`, and `PublisherLimitsTest#slicesThatHaveExpiredOnlyByTheLeadersClockGetNobodyBlamed`.

**Cost.** Where honest clocks are over 5 s apart, which sets off an alert, an app can cause changes of view with IDs that expire between them.

**Second reading.** A test with IDs at the other end of their life found [NEW-PROGRESS-3](bug-new-progress-3.md). IDs with under 6 s to live are [NEW-PROGRESS-7](bug-new-progress-7.md).
