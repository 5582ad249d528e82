# CONN-1007: a sharing subscriber kept a partition that it had stopped reading

**Found by** a model that tested the clients and had not written them.

**How it showed.** An app lost its right to read for some seconds. One poll threw `FORBIDDEN`, all later ones were empty, and the group's other subscribers got nothing either.

**Cause.** The error stopped the partition, while its lease went on being renewed. A `GroupSubscriber` has no `seek`.

**Fix.** Two seconds after such an error it reads on from what the app was last given. An error that lasts is thrown again each time.

**Cost.** The error does not name its partition, so the subscriber's other partitions start again too. No message comes twice for that.

**Test.** `GroupSubscriberTest#oneThatHasLostItsRightForAWhileReadsOnFromWhereItWas`.
