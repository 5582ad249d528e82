# NEW-CLIENT-54: after a loss, a later message overtook the resend before it, and took its number

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-CLIENT-50](bug-new-client-50.md). It is the story of [NEW-CLIENT-53](bug-new-client-53.md), with an app that does not wait for its resend.
The next message was logged under the lost number, and the resend failed with `SEQUENCE_CONFLICT`.

**Cause.** No log takes a resend any more, and the publisher's own next number was that very one.

**Fix.** A publisher that has the numbers cuts no new slice while a resend reaches beyond its own next one. The resend ends with a proof, or once the loss is shown.

**Test.** `ResentRunAfterALossTest#alsoIfTheAppDoesNotWaitForTheResend`, which fails without the fix.

**Cost.** A process that another has replaced is told so a round trip later, if it has such a resend out.

**What remains.** If the app sends no resend, its next message takes the lost number. By reading, the one after that still names the lost session, and fails with `OUTCOME_UNKNOWN`, as for any publisher that finds itself ahead of the log.
