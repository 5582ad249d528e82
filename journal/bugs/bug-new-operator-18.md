# NEW-OPERATOR-18: one liar could have `tally status` advise a recovery

**How it showed.** The full check found it, on real processes, after the fix of [NEW-OPERATOR-13](bug-new-operator-13.md). A liar stated made-up counters, and `tally status` said that its operator must run `tally recover enact`. There had been no recovery.

**Cause.** That remark rested on one node's word. So did the one about a lost branch, from [NEW-OPERATOR-12](bug-new-operator-12.md).

**Fix.** Each node states the last recovery that it has enacted. Both remarks are made only if more than f nodes of a group vouch for such a recovery. A node's own `/ready` still goes by its own word.

**Tests.** `HaltedGroupTest#twoLiarsNeitherFeignAHaltNorHideOneInWhichProposalsAreLost`, which is unchanged and fails without the fix, and `MaintenanceTextTest#aRecoveryThatOnlyLiarsNameIsNotMentioned`.

The calls in `ConversionsTest` and `MaintenanceTextTest` gained the new arguments. A tester has read them, and found them as strict as before.

**Cost.** One more counter, `recovery.enacted`.
