# REV-4: a group subscriber's late save undid its successor's

**Who found it.** A model that reviewed the design. Another showed it on real processes.

**How it showed.** A subscriber polled 100 messages, lost the partition, regained it, and saved 100. Its successor had saved 500 meanwhile.

**Cause.** A save was checked against the partitions held now, and not against the lease under which its messages were read.

**Fix.** A lease notes which offsets the application was given under it, and takes only those. Within a lease a position never falls.

**Tests.** `GroupSubscriberTest#aSaveOfWhatWasReadBeforeThePartitionWasLostAndRegainedFails`.

**Cost.** A `GroupSubscriber` cannot save a position that it has not handed out.
