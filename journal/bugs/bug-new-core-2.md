# NEW-CORE-2: in a following group, a node relied on disks whose loss a recovery had excused

**How it showed.** In a test, written after reading the fix of [KN-3](bug-kn-3.md). A node ran on while five others went through a recovery from backups. It learned of the recovery from them, and voted in a topic
that they did not know again yet. It then lost its disk, took that topic for a new one, and prepared a rival in the same view. That is evidence against it, and by reading two liars can make a fork of it.

**Cause.** Its shared height was from before the recovery. A recovery ends its reporters' amnesia, so they do not get back from each other what they had at that moment.

**Fix.** A running node that learns of a recovery finds its shared height anew (`GovernanceFollower.onRecoveryLearned`), as it does at each start.

**Test.** `ForgottenPlacementTest#aQuorumThatHadThePlacementBeforeARecoveryNoLongerCounts`, which failed before the fix. The planted bug `shared-height-outlasts-a-recovery` is the old rule.

**Cost.** Such a node is silent for about two more heartbeats.

**Second reading.** By reading, no fault was found. A reporter hears no heartbeat from its report until it enacts, so whatever it confirms for the new shared height it has had since its excuse.
