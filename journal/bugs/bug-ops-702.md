# OPS-702: a new member was charged for its predecessor's messages

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** A member filled its share of 8 MiB and was replaced. The newcomer's first message was refused. So a member that was being expelled could shut its successor out for a retention.

**Cause.** `RetainedBytes` stored one sum for each seat between two marks, and `Holdings` added those up by seat. The same held for registers, and for apps of equal names.

**Fix.** From level 3 each sum also has the epoch of its batches, and only those from the present holder's first epoch on count. To go by the marks' heights would have needed no new field, but thinning merges a mark into the next.

**Cost.** 8 bytes of memory for each sum, and 4 in the state files once the roster has changed. The leaver's bytes still lie on the disks, so with seven members the shares can add up to 57% of the disk in place of half, until those expire. Only a quorum can bring that about.
With [OPS-1003](bug-ops-1003.md), [CORE-204](bug-core-204.md) and [NEW-DISKS-101](bug-new-disks-101.md), the limit of `CoreWallTest` rose from 14,750 lines to 14,950.
The sums of level 2 have no epoch. So a member that joined under that level is also let off what it had published before the vote for level 3.

**Test.** `SuccessorTest#theNewcomerIsNotChargedForItsPredecessorsMessages` and `LogSummaryTest#aPredecessorsBytesStayApartThroughThinningAndARestart`.
