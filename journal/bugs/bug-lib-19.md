# LIB-19: `poll` withheld an error for as long as another partition was busy

**How it showed.** One partition had stopped with `DIVERGED`, and 100,000 polls that each found another's message never threw it.

**Cause.** `PollBuffer` kept errors apart, and threw one only when no message waited.

**Fix.** Errors are queued with the messages, as gaps are.

**Test.** `PollErrorTest`.

**Cost.** None.

**Second reading.** The fix holds, by reading, for a paused partition and for a seek. Errors beyond the 64th were dropped, as a test showed: see [NEW-OPERATOR-6](bug-new-operator-6.md).
