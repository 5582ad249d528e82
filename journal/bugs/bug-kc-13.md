# KC-13: a removed reader could open messages for eleven minutes

**Found by** a model that read the documents for known bugs.

**How it showed.** In the simulator, a busy publisher in a following group went on sealing long after a quorum had last answered it. The disclosure itself was not staged: it also takes a recovery of group 0 after which that group names the same governance height again.

**Cause.** Acknowledgements renewed the lease for nine minutes, although they cannot show such a recovery.

**Fix.** They renew it for one minute. With the lease's own minute, that is the promised two.

**Tests.** `KeyLeaseInAFollowerTest`.

**Cost.** Such a publisher asks its group's members once a minute, and not once in nine.
