# GW-1701: after a gateway's freeze, a running librdkafka group skipped records

**Found by** a model that tested the fixes of groups on real processes and had not written them. No release had it.

**How it showed.** The gateway was frozen for 55 s. A consumer with default settings then missed five records of a partition in which it had no commit. The fix of [GW-1601](bug-gw-1601.md) brought that in.

**Cause.** librdkafka drops its member ID when its session runs out. Its last heartbeat waited in the socket, and was taken after the thaw. So the old member seemed to time out at a gateway that was well, which ends its group's run.

**Fix.** A member's timeout ends the run only if it was heard for a whole session after the last lapse.
The tester also saw that a busy librdkafka consumer joins again only at its next poll, when its run had been cleared after 30 s. Runs now outlast a lapse by the longest `max.poll.interval.ms` of the app's consumers, up to 30 minutes.

**Tests.** `ConsumerGroupTest#aHeartbeatJustAfterAnOutageDoesNotShowThatItsConsumerHasKeptItsId` and `ResumedOffsetsTest#norDoesOneWhoseConsumerComesBackLateUnderANewId`.

**Cost.** The window of [CONN-1111](bug-conn-1111.md) grows from 30 s to five minutes by default. That takes a change of settings during an outage, and this took none.
