# OPS-1001: a member was let stop while two others could not reach each other

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** Two of four members could not reach each other. `/ready` answered 200 at the other two, and `tally status` showed `yes` for all. One of those stopped, and publishing halted.

**Cause.** A node counted the members that it heard, and knew nothing of their links to each other.

**Fix.** Heartbeats say whom their sender does not hear. `DeadLinks` looks for a quorum that all reach each other after any one stop, and both `/ready` and `status` go by that.

**Cost.** 31 unused bits of a heartbeat, and 15 lines more in the limit of `CoreWallTest`. A node of the previous release reports no dead link to its peers, but `status` sees those too.

**Test.** `LinksToSpareTest`.
