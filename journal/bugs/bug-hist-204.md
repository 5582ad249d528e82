# HIST-204: a group's subscribers stopped while the nodes of their positions were down

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A `GroupSubscriber` got none of 10 messages of a healthy topic in 45 s.

**Cause.** Its save waited on the thread that renews its leases.

**Fix.** Saves now run beside the beats.

**What remains.** Subscribers stop while the nodes of `MEMBER.brief-registers` are down, since nothing else keeps two from reading one partition.

**Tests.** `OffsetsAcrossGroupsTest#aGroupsSubscriberReadsOnWhileItsSaveWaitsForOtherNodes`.

**Cost.** None.
