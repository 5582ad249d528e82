# GW-R2: batches that waited for a lost claim stayed charged to their user

**How it showed.** By reading. An entry that was appended to the handover log after the claim was lost never completed, so on a gateway with several users its batch held memory for good.

**Cause.** Losing the claim failed only the entries that were waiting at that moment.

**Fix.** `HandoverLog` remembers the error, and fails later entries at once.

**Test.** `HandoverLogTest#anEntryThatComesAfterTheClaimIsLostFails`.

**Cost.** None.

**Second reading.** By reading only: entries and notes both fail at once after the claim has ended. Nothing was found.
