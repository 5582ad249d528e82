# NEW-CLIENT-4: a message signed under a clock far ahead can be logged after the publisher's later ones

This bug is open.

**How it showed.** An app's clock was 48 minutes ahead when it sent "hold". The clock was corrected, "hold" failed with `OUTCOME_UNKNOWN`, and "release" was logged. A lying member had kept the first slice, and had it logged four minutes later. That breaks P2.

**Cause.** The fix for [KN-6](bug-kn-6.md) moves on to a new ID while a slice of the old one can still be logged. The log knows of no order between two IDs.

**Why it is open.** These ways were weighed, and none was built.

- The slice cannot be cancelled. Only a later session of its own ID fences it, and that is refused for as long as the slice is.
- Waiting until its ID is valid keeps the order, but takes as long as the clock was wrong. That is KN-6 again. Its cure was a restart, which breaks the order in the same way, so the fix stays.
- The real cure is never to sign under such an ID. The client would have to compare its clock with f + 1 members' before its first message, and whenever the clock steps. Every publisher would then connect to several members before it sends.

The error now says that the message may come after later ones. It is still logged at most once.

**Test.** `PublisherClockCorrectedTest#whatItSignedMeanwhileIsNotLoggedAfterItsLaterMessages`, which is marked as a known bug.
