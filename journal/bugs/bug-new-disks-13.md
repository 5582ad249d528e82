# NEW-DISKS-13: a deleted topic freed nothing for about 35 s

**This is no bug in the code.** The guide said "within seconds", and now gives both times.

**How it showed.** It was seen once, and not traced. That run was not repeated, so the cause below is one that gives the same time.

**Cause.** With a retention of 30 days, records wait up to a minute for their checkpoint. A deletion makes the interval 1 s, so the checkpoint of records that have waited over 21 s is [late](../../docs/reference/protocol.md#retention).
A late one marks as if it were 28 s later, which lets clocks that are 30 s apart agree on it. The retention and the slack add 5 s.

**Why it stays.** The wait is bounded, and only keeps data longer. A checkpoint states its retention but not a deletion, so leaving the allowance out would also affect live topics with that retention.

**Test.** `LogSummaryTest#aDeletedTopicsRecordsGoInSecondsOrAfterALateCheckpointInAbout35` gets 6 s and 34 s.
