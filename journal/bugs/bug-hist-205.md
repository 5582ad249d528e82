# HIST-205: a growth succeeded while its partitions took nothing

**Found by** a model that checked histories on real processes and had not written the code.

**How it showed.** `tally topic grow` exited 0 at once, although the group of the new partition was down.

**Cause.** It waited only for a checkpoint of group 0.

**Fix.** It also waits until a quorum of each hosting group has stored that, as a revocation does. Otherwise it fails with `NOT_IN_FORCE`, and names them.

**Tests.** `GroupsTest#aGrowthIntoAGroupThatIsDownDoesNotSucceed`.

**Cost.** One question to each member of those groups.
