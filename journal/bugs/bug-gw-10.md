# GW-10: offsets by time named a record that was older than the time asked for

**How it showed.** In a busy partition, 147 of 200 look-ups for tomorrow returned a record of today.

**Cause.** The search answered "the end", and a second query found a record that had arrived there meanwhile.

**Fix.** The record's certified time is checked, and an older one counts as none.

**Sibling.** If the record is trimmed between the two queries, the client is told to retry, where it was told "none" and skipped to the end. `TrimDuringALookUpTest` scripts that race, and without the check it got "none".

**Test.** `OffsetsByTimeTest`, on real processes.

**Cost.** One more question to a quorum when the answer is "none".

**Second reading.** By reading only: an answer of "none" was true when the first query was answered. Nothing was found.

**Without the fix.** With it reverted, the test failed: 193 of 200 look-ups found a record.
