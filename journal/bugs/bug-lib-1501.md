# LIB-1501: after a recovery that lost nothing, a commit past unread records was undone

**Who found it.** A model that tested the last fix of [CONN-1001](bug-conn-1001.md) and had not written it. No release had this.

**How it showed.** A consumer asked for its offset, sought the end, and committed there to drop a backlog. The commit was confirmed, but the group went on where the recovery had been.

**Cause.** `BareOffsets` doubted such a commit after every recovery. Its author had taken that for an acceptable cost.

**Fix.** It doubts only a group whose stored offset lies among lost records.

**Test.** `OffsetsAcrossGroupsTest#butAConsumerMayPassUnreadRecordsAfterARecoveryThatHasLostNothing`.

**Cost.** CONN-1001 stays open for a group whose commits were lost too.
