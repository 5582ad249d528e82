# OPS-1660: `tally group add` said that a group takes new topics while its nodes were down

**Found by** a model that went through [what the tools answer in doubt](../checks/what-the-tools-answer-in-doubt.md).

**How it showed.** A group was added before any of its nodes ran. The command exited 0 and said that the group takes new topics. A topic that was placed there took no message.

**Cause.** The command asked only group 0, whose log takes the charter.

**Fix.** It then waits, for `--timeout`, until a quorum of the new nodes says that it is current. Otherwise it exits 1, and says that the group is in the exchange but takes no message yet, as `topic grow` and `roster enact` do. It can be run again.

**Cost.** A script that adds a group before it starts the nodes, against the guide, now gets exit code 1 after 30 s.

**Tests.** `SmallExchange#addTheGroupWithoutItsNodes` demands that answer in four tests, such as `GroupAddWithAnOldRosterTest`, which fails without the fix. `ManyGroupsTest` demands the good news from a group that runs.
