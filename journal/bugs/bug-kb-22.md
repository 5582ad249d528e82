# KB-22: a liar's locks take memory without bound during a halt (open)

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** While nothing can be certified, a liar shows locks that it has saved up, and each node's memory grows by 250 KB a second.

**Cause.** `UncertifiedBytes.admitsLock` slows a member whose account is full, and never stops it.

**What was weighed,** on paper. With a hard limit, replicas that are full of different locks gather a quorum for none. One further place for each sender only moves that deadlock.
Taking nothing while no quorum votes narrows the case, but liars can say that they vote.

**An attempt.** No lock was taken from a member whose account was a quarter over its limit. The marked test then passed, and so did the other 24 cases of `ProgressTest`.
It was left out all the same. No test fills honest members' accounts with different locks during a halt, and nobody could rule out that deadlock. It would halt a group for good, while the bug takes over an hour of a halt to cost a GiB.

**Test.** `ProgressTest#savedUpLocksStayBoundedWhileNothingCanBeCertified`, marked as expected to fail.
