# KB-12: a node that knew it was on a lost branch went on serving it

**Found by.** A model that listed the known bugs from the documents and the code.

**Cause.** The replica stopped voting in such a partition, and told only its operator.

**Fix.** The node tells its shards which partitions those are, at its start and whenever it learns of a recovery. They refuse subscriptions and fetches there as `UNAVAILABLE`, so readers move on. Serving up to the base's height was rejected, since a lost branch can leave the kept one below it.

**Cost and limits.** That node no longer serves the kept part of such a partition either. It still shows its headers, by which an audit finds it.

**Test.** `RecoverCommandTest.aLossIsRecordedAndNeitherNodesNorSubscribersCrossIt`.
