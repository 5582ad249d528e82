# KN-13: an honest leader was accused after a power cut in which it alone had entered the next view

**How it showed.** A minute after the cut, a slice bounced between the leader and the others, who accused it, and it lost its partitions for 20 s. Seed 6822 found it.

**Cause.** The others took a leader's planned ask as its word to leave, but not its ViewChange for a later view.

**Fix.** That ViewChange now counts as such a word too, for the replicas that once asked for that view. They are more than f if the leader tells the truth, so all enter it without blame.
At first it counted for every replica, and the longest delay in the story `spam`, whose liars send false ViewChanges, rose above its target.

**Test.** `LeaderAheadAloneTest`, which is that seed as a story.

**Cost.** None. A leader could always give up its own view.

**Second reading.** By reading: the new word goes through the same checks as a leader's planned ask, so a liar gains nothing by it. We wrote no test.
