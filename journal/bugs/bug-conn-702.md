# CONN-702: a consumer that started during a stall was given a lost offset

**Who found it.** A model that tested the gateway through recoveries and had not written it.

**How it showed.** Two of four nodes paused for 4 s after a recovery with a loss, and a consumer that started then skipped the new records.

**Cause.** After 2 s without a quorum, the gateway went by the last recovery that one had confirmed.

**Fix.** It goes by the last that any member has proven. While no quorum confirms that, it also gives the offset's [leader epoch](bug-new-gateway-1.md), so the consumer checks for itself.

**Tests.** The script that showed it. `OffsetsAcrossGroupsTest#norDoesOneThatHasOnlyAskedForItsOffsetOrCommitsALostOneAfterwards` has the check by an epoch.

**Clients that check no epoch** could still be given the lost offset. One that assigns itself partitions is now told to ask again until a quorum confirms the last recovery.
A member is answered at once, so that its partitions in other groups of nodes go on. `RecoveryWatch` ends its generation when a later recovery shows, and it then asks again. The same watch covers members of kafkajs, aiokafka and kafka-python that run through a recovery and never commit.
librdkafka counts as checking only if the offset was committed with an epoch, as its releases before 2.1 do neither.
`OffsetsAcrossGroupsTest#suchAConsumerThatStartsWhileTooFewAnswerIsNotLeftWithALostOffset` shows both.

**Cost.** Such a consumer that assigns itself partitions gets none of the offsets of one request while the nodes of any of them lack a quorum.
