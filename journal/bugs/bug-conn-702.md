# CONN-702: a consumer that started during a stall was given a lost offset

**Who found it.** A model that tested the gateway through recoveries and had not written it.

**How it showed.** Two of four nodes paused for 4 s after a recovery with a loss, and a consumer that started then skipped the new records.

**Cause.** After 2 s without a quorum, the gateway went by the last recovery that one had confirmed.

**Fix.** It goes by the last that any member has proven. While no quorum confirms that, it also gives the offset's [leader epoch](bug-new-gateway-1.md), so the consumer checks for itself.

**Tests.** The script that showed it. `OffsetsAcrossGroupsTest#norDoesOneThatHasOnlyAskedForItsOffsetOrCommitsALostOneAfterwards` has the check by an epoch.

**Cost.** None.

**What remains.** A client that checks no epoch, and assigns itself partitions, can still be given the lost offset during such a stall. To have it wait for a quorum was not tried.
