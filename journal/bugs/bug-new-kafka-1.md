# NEW-KAFKA-1: a renumbered batch could still be logged twice, in three ways

**How it showed.** With requests made by hand on real processes, after the fix of [CHK-7](bug-chk-7.md), a producer's records were logged again under its new epoch when

1. the new batch began in the middle of a logged one. librdkafka gives up record by record, and cuts what is left into new batches;
2. a small batch had been followed by four of 10,000 records, which take three slices each; or
3. a dead gateway's slices were logged after the comparison. A member can keep those, and so can it keep the ones that members refuse for a budget ([KN-4](bug-kn-4.md)).

**Cause.** The comparison took only whole slices, looked back over as many slices as five batches of the present one's size would take, and left the earlier epoch's numbers open.

**Fix.** A conflict now carries the hashes of the logged slice's records, so the batch is found wherever it begins. The search goes back over five of the largest batches that the producer has sent, or after a restart, could have sent.
If the earlier epoch's last run is still open, the new epoch goes on under its ID, at the number where the comparison ended. So the log takes either the new batch, after which no kept slice can follow, or a kept slice, and then the batch is compared again.
Timestamps are no longer set aside in any epoch but the first ([GW-2](bug-gw-2.md)), since the numbers of a later one may hold another batch's records.

Waiting for the old ID to expire would also have done for the third, but stops the producer for up to 30 minutes.

**What it did not cover.** A slice that has been trimmed ([NEW-KAFKA-6](bug-new-kafka-6.md)), and a second restart before the numbers are decided ([NEW-KAFKA-8](bug-new-kafka-8.md)). Both are fixed.

**Tests.** Four more in `RenumberedBatchTest`, each of which failed before. The first way was not provoked with librdkafka itself.

**Cost.** After a restart, the first batch of a new epoch takes up to 326 round trips to a member, where it took about six. Then, and after a failed batch, the second waits for the first's acknowledgement.
A batch that begins with logged records is refused as a whole, with any new ones behind them.

**Second reading.** By reading only, no kept slice can follow the new batch within one gateway process either, because the session rises whenever a slice is given up or refused. Nothing was found.
