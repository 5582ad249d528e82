# NEW-CLIENT-38: the second slice of a `sendTogether` was published behind a conflict

**How it showed.** A tester of the gateway found it on real processes. A batch of over 1 MiB took two slices. The first was in conflict with the log, and the second had the next free number, so it was logged behind another message.

**Cause.** Only a slice's own messages shared its fate.

**Fix.** A call's later slices wait until its resends are settled. After a conflict they are only compared with the log, as in [NEW-CLIENT-36](bug-new-client-36.md).

**Test.** `RestartTest#norIsALaterSliceOfTheSameCall`, which failed before the fix.

**Cost.** One round trip, for a call of several slices that begins with a resend.
