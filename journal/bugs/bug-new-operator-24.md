# NEW-OPERATOR-24: a recovery of group 0 lost a topic in silence if the copies came from a group that lagged

**How it showed.** A tester of the core found it on real processes, with three groups. Group 1 was down while a topic was created in group 2, and a message was acknowledged there. Group 0 was restored from older backups and recovered,
and every member supplied its copy of the governance log from group 1. `sign` reported no loss, and afterwards the topic did not exist.

**Cause.** `sign` asked for f + 1 members' copies from any other group, and a member could supply only one. The guide told operators to choose the node with the most of that log, but nothing checked the choice.

**Fix.** A copy is named for its group, as `MEMBER.governance-2`, and `sign` needs f + 1 from each child of group 0. The groups below those have their log from them. A report now says how many children it knows of, and not just whether there are any.

**Test.** `RecoverySignKnowsOfAddedGroupsTest#oneGroupsCopiesDoNotStandForAnothers`. It fails if the copies of all groups are counted together, as they were. With the tester's script, `sign` now refuses group 1's copies alone, and with group 2's the topic and its message are kept.

**Cost.** A member supplies up to four copies, and not one. The files' names and one byte of the report have changed. A liar's report can name children that do not exist, as it could before in an exchange of one group. `sign` then names them, and needs `--without-other-groups`, which also waives the check for the real ones. So make sure first that it names no real group.
