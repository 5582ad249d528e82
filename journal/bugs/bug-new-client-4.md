# NEW-CLIENT-4: a message signed under a clock far ahead could be logged after the publisher's later ones

**How it showed.** An app's clock was 48 minutes ahead when it sent "hold". The clock was corrected, "hold" failed with `OUTCOME_UNKNOWN`, and "release" was logged. A lying member had kept the first slice, and had it logged four minutes later. That breaks P2.
On real processes, a publisher with no timeout whose clock had been a day ahead got `OUTCOME_UNKNOWN`.

**Cause.** The fix for [KN-6](bug-kn-6.md) moved on to a new ID while a slice of the old one could still be logged. The log knows of no order between two IDs. The slice cannot be cancelled either: only a later session of its own ID fences it, and that is refused for as long as the slice is.

**Fix.** It has two parts.

- No slice is given up any more for being dated ahead, and no partition moves on from one.
- So that KN-6 does not come back, nothing is signed under an ID until `MemberClocks` or the partition's certified time shows it to be valid. Messages wait in the queue meanwhile, where a timeout gives a true `TIMED_OUT` that names the clock.

The word of f + 1 members settles it, so two liars can neither vouch for a wrong clock nor dispute a right one. A client that reaches fewer makes do after 2 s with one member's word, unless f + 1 contradict it. It never settles for a no while an answer is outstanding.
A client that may use only one member takes that one's word at once. What is learnt runs on with the monotonic clock, so a later step of the app's clock is checked again.

**Sibling.** A slice that was refused for want of room was passed too, as soon as the app's own clock showed its ID to have expired, which a step of 20 minutes could bring about. That now takes the members' date as well.

**What remains.** [NEW-CLIENT-6](bug-new-client-6.md): if the members vouch for a wrong clock, the publisher waits.

**Tests.** `PublisherClockCorrectedTest` and `MemberClocksTest`. The method that expected `OUTCOME_UNKNOWN` enshrined the bug. Its successor has the same story, with and without liars, and demands that both messages are logged in order.

**Cost.** The client protocol has one more question, ClockQuery. A client that draws its own IDs makes two more connections before its first message, and waits for them. That takes half a second longer if one of those members is frozen, and 2 s if it reaches fewer than three.

**Second reading.** By reading, partitions that wait for the clocks always have a question or an alarm outstanding, and every question ends with its link. New tests in `MemberClocksTest` disconnect the client at four moments of the wait, let its machine sleep for a day,
and close it meanwhile. All passed without a change. The test that was replaced has the same story and limits, and demands more.
