# NEW-CLIENT-56: after a loss, thousands of resends by a running publisher are slow (open)

It is a matter of speed only.

**How it shows.** A tester found it on real processes, while attacking the fix of [NEW-CLIENT-50](bug-new-client-50.md). Two running publishers each resent about 3,000 lost messages by number, and all publishers of that client waited 11 to 22 s.
Before that fix, the one run on crowded cores had not finished after 20 s. One of six such streams also failed whole, which is [NEW-CLIENT-60](bug-new-client-60.md).
A publisher that is restarted after a loss, as the [guide](../../docs/guides/recovery.md#what-can-be-lost) says, does not take this path.

**Cause.** Every resend is signed and sent before the loss is found, and sent again until a quorum has shown it. Against scripted members that answer after a second, 3,000 resends became 30,000 slices that no log could take.
By reading, each refusal also goes through all of those slices, on the client's one thread.

**What is left to try.** Once a member names a later recovery than the one in which a number was proven, ask a quorum how far the ID has come, and cut no more resends meanwhile. It was not built.

**Test.** `ResendsAfterALossTest#theLossIsFoundBeforeEveryResendHasBeenSentInVain`, marked as expected to fail. It counts slices, not seconds.
