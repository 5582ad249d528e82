# NEW-CLIENT-56: after a loss, thousands of resends by a running publisher held up its client

**Found by** a model that tested the fix of [NEW-CLIENT-50](bug-new-client-50.md) on real processes.

**How it showed.** Two running publishers each resent about 3,000 lost messages by number, and all publishers of that client waited 11 to 22 s. One of six such streams also failed whole, which is [NEW-CLIENT-60](bug-new-client-60.md).

**Cause.** Every resend was signed and sent before the loss was found, and sent again until a quorum had shown it. Against scripted members that answer after a second, 3,000 resends became 30,000 slices that no log could take.

**Fix.** Once the member in use names a later recovery than the one in which a number was proven, only 32 resends are cut until a quorum has said how far the ID has come.

**Tests.** `ResendsAfterALossTest#theLossIsFoundBeforeEveryResendHasBeenSentInVain`. It counts slices, not seconds.

**Cost.** One question to all members for each partition with so many resends, after each recovery.
