# HIST-204: a group's subscribers stopped while the nodes of their positions were down

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A `GroupSubscriber` got none of 10 messages of a healthy topic in 45 s.

**Cause.** Its save waited on the thread that renews its leases.

**Fix.** Saves now run beside the beats.

**What remains.** Subscribers stop while the nodes of `MEMBER.brief-registers` are down, since nothing else keeps two from reading one partition.

**Tests.** `OffsetsAcrossGroupsTest#aGroupsSubscriberReadsOnWhileItsSaveWaitsForOtherNodes`.

**Cost.** None.

**Why the rest stays.** A subscriber cannot tell nodes that are down from nodes that only it cannot reach. In the second case the others take its partitions, so to read on would give one partition two readers.
The leases would have to lie in the topic's own group of nodes. That takes a topic of brief registers in each group, and subscribers of the previous release would not see those leases. It was not tried.
