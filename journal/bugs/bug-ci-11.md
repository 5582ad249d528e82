# CI-11: a liar that had lost its partitions could not smuggle, and the test of that lie failed

**How it showed.** `GovernanceTest#aLyingLeaderCannotLogTheSliceOfARevokedOrAForbiddenPublisher` failed while one node after another was stopped for 0.1 to 0.7 s, as on a busy
machine. Nothing forbidden was logged, but the lie had never been told.

**Cause.** The test was wrong. It takes the liar to lead the partitions of which it is the first choice. A leader that is held up for some tenths of a second is rightly replaced,
and then has no proposal to put a forbidden slice into.

**Fix.** A trial in which the lie was not told is repeated in full, with a new topic and new credentials. Every trial makes all the old checks, and the test still fails unless
the lie is told in one. No limit or workload changed.

**Cost.** None.
