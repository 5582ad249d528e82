# NEW-CLIENT-6: a publisher waits out its clock's error if the members vouched for that clock

It was what was left of [KN-6](bug-kn-6.md) after the fix for [NEW-CLIENT-4](bug-new-client-4.md).

**How it shows.** An app's clock and the members' are a day ahead. The members confirm the date, the publisher signs, and their clocks are set right before the slice arrives. The partition refuses it until the next day, and later messages to that partition wait behind it.
Nothing is lost, doubled or reordered. A delivery timeout names the clock, and a new publisher is not held up. It also takes only one honest clock if two liars agree with it, or none if the client hears from no honest member for 2 s.

**Cause.** No check of clocks before signing can rule it out, since they can be set back just after it. Once the slice is signed, whoever has kept it can log it when its ID becomes valid, so to go on without it is NEW-CLIENT-4, which is worse.

**Fix.** From level 2 on, partitions take an ID however far ahead it expires. Its row stays that long, but any app can take the same rows with named IDs, they count against its own budget, and revoking it gives them back. The library still checks its clock first, so this is rare.

**What else was weighed.** A partition's certified time never falls, so an ID that is valid by it stays valid whatever the clocks do. A publisher could sign only under such an ID.
But that time is old in an idle partition, and an app that may not read is not shown it. So it takes a new request that makes a checkpoint due. Every publisher would wait for a certified time before its first message in each partition, and for a whole round of consensus in an idle one.
In the very case of this bug that checkpoint would be dated a day ahead, which trims the partition early and brings on [CHK-5](bug-chk-5.md) there. That is worse than a publisher that waits until it is restarted, so it was not built.

**Test.** `PublisherClockCorrectedTest#aPublisherResumesThoughTheMembersHadVouchedForItsWrongClock`. `aSliceThatWasSignedAheadAfterAllKeepsItsPlace` shows that the order is kept.
