# GW-1703: a static librdkafka member died after a long outage

**Found by** a model that tested the fixes of groups on real processes and had not written them. No release had it.

**How it showed.** After an outage that outlasted its session, it stopped with `FENCED_INSTANCE_ID`, though it had no twin. The fix of [GW-1601](bug-gw-1601.md) brought that in.

**Cause.** It drops its member ID, and commits with its instance ID alone. Its earlier self no longer times out in the outage, and still held that instance ID.

**Fix.** A request without a member ID gets `UNKNOWN_MEMBER_ID`. The consumer then joins, and takes its own place.

**Test.** `ConsumerGroupTest#aStaticMemberThatHasDroppedItsIdIsNotFencedByItsEarlierSelf`.

**Cost.** None.
