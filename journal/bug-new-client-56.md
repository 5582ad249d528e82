# NEW-CLIENT-56: after a loss, thousands of resends by a running publisher are slow, and once all failed

It is not settled, and has no test. No answer was false.

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-CLIENT-50](bug-new-client-50.md). Two running publishers each resent about 3,000 lost messages by number, and all publishers of that client waited 11 to 22 s.
In one of six such streams the first resend failed with `OUTCOME_UNKNOWN`, and the others with `SEQUENCE_GAP`. None of them was logged. Before that fix, the one run on crowded cores had not finished after 20 s.
A publisher that is restarted after a loss, as the [guide](../docs/guides/recovery.md#what-can-be-lost) says, does not take this path.

**Likely cause, by reading.** Each resend is refused until a quorum has shown the loss, and each refusal goes through all slices. A refusal names only a sequence number, so late ones count against the slice that was cut again.

**What is left to try.** Ask a quorum how far the ID has come at the first such refusal, and cut no more resends meanwhile.
