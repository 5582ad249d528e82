# NEW-OPERATOR-10: once its topic had been deleted, `tally status` failed for good whenever a node was down

**How it showed.** A tester of the operator's commands found it, on real processes. After a quorum had deleted `MEMBER.status-1`, that member's `tally status` exited 1 with one node down, though the group certified.

**Cause.** The test message had one topic, and a deleted topic's name can never be used again.

**Fix.** It then goes to the first of `MEMBER.status-N-2`, `MEMBER.status-N-3` and so on that has not been deleted.

**Test.** `CommandsWithMembersDownTest#statusSucceedsThoughTheTopicOfItsTestMessageHasBeenDeleted`, on real processes. It failed before the fix.

**Cost.** One more read of the governance log when the usual topic does not exist.
