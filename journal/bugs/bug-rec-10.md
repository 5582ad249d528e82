# REC-10: a newcomer's check of the true roster failed once a group had been added

**How it showed.** `roster inspect --mine` told a newcomer with a node for each group that the roster misstated it, and not to use it.

**Cause.** `MemberFile.placeIn` compared the nodes with the roster's groups, and a roster's file has only the founding ones.

**Fix.** The nodes of added groups are compared with those in the member's own changes of the roster. A node that those give a newcomer, and that its file lacks, is still a misstatement.

**Also.** deploy.md said that a newcomer inherits what the seat has used up of the governance log. `GovernanceShares` starts it afresh, and the guide now says so.

**Test.** `NewcomerAfterAnAddedGroupTest`, on real processes.

**Cost.** None.

**Second reading.** By reading, the founding groups are still compared with the roster itself. Nothing was found.
