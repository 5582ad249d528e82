# OPS-1009: rot in a state file made a recovery lose intact messages, and show no loss

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One bit had rotted in the newest state file of the only member with its own disk. The recovery lost 4,075 of 7,000 messages, although none was damaged.

**Cause.** The store went back to the older state file, and set all later history aside. No step of a recovery read those files.

**Fix.** That of [OPS-1003](bug-ops-1003.md).

**Test.** `SetAsideTest#soIsAllThatOnlyARottenStateFileKnewOf`.
