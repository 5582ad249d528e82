# KN-13: an honest leader was accused after a power cut in which it alone had entered the next view

**How it showed.** A minute after the cut, a slice bounced between the leader and the others, who accused it, and it lost its partitions for 20 s. Seed 6822 found it.

**Cause.** The others took a leader's planned ask as its word to leave, but not its ViewChange for a later view.

**Fix.** That ViewChange now counts as such a word too, and the others join the view without blame.

**Test.** `LeaderAheadAloneTest`, which is that seed as a story.

**Cost.** None. A leader could always give up its own view.
