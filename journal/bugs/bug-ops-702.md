# OPS-702: a new member is charged for its predecessor's messages (open)

**Found by.** A model that tested the operator's tools and had not written them.

**How it shows.** A member filled its share of 8 MiB and was replaced. The newcomer's first message was refused. Nothing is lost, but a member that is being expelled can shut its successor out for a retention, unless a quorum steps in.

**Cause.** `RetainedBytes` stores one sum for each seat between two marks, and `Holdings` adds those up by seat.

**A fix that was not tried** is to store the sums by holder, which changes the log's summaries. The leaver's bytes still lie on the disks, so the members must also agree on room for an eighth share.

**Test.** `SuccessorTest#theNewcomerIsNotChargedForItsPredecessorsMessages`, marked as expected to fail.
