# NEW-CLIENT-43: after a loss and a resent run, a new message was lost with `RECEIPT_EXPIRED`

**How it showed.** A tester of the library found it on real processes, with one recovery and no liar. A running publisher's message `b` was lost, and its app sent `b, c` together by number. The next message, `d`, then fenced its own publisher.
If the run had been trimmed by then, `d` was said to be logged, and was not.

**Cause.** A resend was taken never to be logged, which a loss makes untrue. This one reached beyond the publisher's next number, so `d` was signed under the number of `c`, in the same session.

**Fix.** A resend ends where the log is known to end. The rest of its run goes through the pipeline like any other message.

**Sibling.** A message behind a conflict was resent to be compared, and was logged if its number had been lost. A quorum is now always asked first, which brings the loss out.

**Test.** `ResentRunAfterALossTest`. All three cases failed before the fix.

**Cost.** Such a run takes two slices.
