# NEW-CLIENT-53: after a loss and a resend, a new message was lost with `RECEIPT_EXPIRED`, or fenced its own publisher

**How it showed.** A tester of the clients found it on real processes, with one recovery and no liar. Process A logged number 0, another logged 1, and A learnt that from `nextSequence`. A recovery lost 1, and A sent it again by number.
A's next message then failed with `FENCED`. If number 1 had been trimmed, it was said to be logged, and was not.

**Cause.** As in [NEW-CLIENT-43](bug-new-client-43.md), a resend was logged without moving the publisher's own next number. So the next message was signed under the same number, in the same session.

**Fix.** That of [NEW-CLIENT-50](bug-new-client-50.md): no log can take a resend. Once the loss is shown, the message goes through the pipeline like any other.

**Test.** `ResentRunAfterALossTest#andALostMessageOfAnotherProcess`, which fails without the fix.

The tester's script was run again on real processes, and passes.

**Cost.** None beyond that fix's.
