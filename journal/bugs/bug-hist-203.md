# HIST-203: a publisher in a healthy group stayed stuck until group 0 was back

**Found by** a model that checked histories on real processes and had not written the code.

**How it showed.** An outage outlasted a publisher's ID. Its own group came back, and it got no acknowledgement.

**Cause.** The proof that its slices are absent counts only beside the governance log, which it read from group 0 alone.

**Fix.** It reads the certified copy of the partition's own group.

**Tests.** `GroupsTest#aPublisherWhoseIdHasExpiredInAnOutageGoesOnWhileGroupZeroIsDown`.

**Cost.** None.
