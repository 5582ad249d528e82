# GW-805: a running Kafka group skips records when its gateway restarts

**Who found it.** A model that tested the gateway and had not written it.

**The promises.** K6 says that consumers get records with none missing, and K39 that another gateway goes on from the last. A restart may cost time, but never a right answer.

**How it showed.** A librdkafka consumer with the defaults of `latest` and automatic commits had subscribed to a quiet topic, and had reached its end. The gateway was stopped and started, while a native app published. The consumer ran throughout, and never got the first 166 of 420 records. It is a race: a consumer that fetches before it is told to join again can get them all.

**The control.** The group has read and committed one record before.

**Cause, by reading.** librdkafka commits nothing for a partition from which it has had no record. A new gateway makes every group rebalance, so the consumer drops its position, is told that it has no offset, and begins at the new end. A takeover rebalances too, but was not run. Kafka loses such a position at a rebalance as well, but its coordinator keeps a group's generation through a restart, so that a broker's fault causes none.

**Fix.** The gateway stores where a running group has begun at the end, as a `TableNote`, before it answers that group's first fetch. After a rebalance it gives that offset in place of none.
No request states a group's `auto.offset.reset`, so `StartWatch` finds it out. A member is told of no offset, and then a connection with its host and client ID looks up the end and fetches from it. Groups that share both names are told in turn, for up to 4 s.
The note goes with the partition's first commit, or when the group's last consumer leaves or times out. It stays if the gateway was down, frozen or without a quorum since that consumer was last heard, because librdkafka then drops its member ID and joins like a new process.

**Options that were weighed and not built.**

- To hand generations over with the claim spares the rebalance. But librdkafka gives its partitions up by itself after 45 s without a coordinator, and any other rebalance would still skip.
- To store the end at every first question would make a group with `earliest` skip its backlog. So would taking a look-up of the end for proof, since such a group may measure its lag first.
- To answer the next look-up of the end with the old end would give monitors a false end.

**Tests.** `ResumedOffsetsTest#aRunningGroupWithoutACommitKeepsItsPlaceWhenTheGatewayRestarts`, which was the marked test, `#eachGroupGoesOnWhereItsOwnSettingHadItBegin`, `#aGroupThatHasStoppedWithoutACommitBeginsAtTheEndAgain`, and `StartWatchTest`.

**Cost.** Two writes for each run of such a group. One that never commits reads everything since its start again at each rebalance.

**What no gateway can know.** A consumer that has looked up an end above 0 and has not fetched yet has sent the same bytes as one with `earliest` that has measured its lag. So a group counts as begun from its first fetch.
Where two groups of one host and client ID are told of no offset and only one fetches, nothing shows which, and neither is noted.

**The rest was fixed later,** by [naming the reading connection](../naming-the-reading-connection.md), which replaced `StartWatch`. The tests are in `GroupStartsTest`: `#aGroupGoesOnWhereItBeganThoughAnotherOfItsHostAndClientIdNeverFetches` and `#aGroupThatHadOnlyLookedUpTheEndIsSentBackThereBeforeItIsServed`.
