# CORE-404: a quiet publisher sent keys by the count from before a growth

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** The nodes were restarted, and the topic then grew. Twenty seconds later, a publisher sent two messages for each of 12 keys. For 10 keys they went to different partitions.

**Cause.** Notices of a growth come only on open connections, and an idle client opens none. A message got its partition before the client had reconnected.

**Fix.** `Contact` knows since when the client has been hearing from members that are up to date. If that has lapsed since a topic was last shown, a message that goes by its key waits until a member of any of the topic's groups has been asked.

**Tests.** `MissedGrowthTest`.

**Cost.** One more round trip for such a message after ten silent seconds, or after all connections were lost.
