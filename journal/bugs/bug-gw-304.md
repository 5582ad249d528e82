# GW-304: a librdkafka group with `latest` skipped records if its consumers started close together

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** With a standby and `cooperative-sticky`, 12 of 12 groups lost what was published while a dead consumer's partition moved.

**Cause.** A look-up is held until a heartbeat has sent the member to name its group. A rebalance ended that wait, and so did a timeout. The look-up was then answered with nothing stored.

**Fix.** Such an end is stored for each member whose look-up it may be. That is safe now that [a look-up alone is never given](../a-beginning-is-a-fetch.md). If the member would skip records from there, the look-up is refused with `NOT_LEADER_OR_FOLLOWER`, and librdkafka asks again. A member that has been seen to begin may be sent to name its group three times anew.
To refuse every such look-up was not built, since librdkafka passes that error on to an app that asks for watermarks.

**Tests.** `GroupStartsTest#aRebalanceDuringALookUpDoesNotLoseTheEndAtWhichTheGroupBegan` and `#aLaterEndIsRefusedToAMemberThatWouldBeginThereUnseen`.

**Cost.** One more rebalance for such a group, if its partition was not empty and has had records since.
