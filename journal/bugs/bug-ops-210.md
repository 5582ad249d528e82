# OPS-210: a charter brought a retired node key back

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** `tally group add` took a key that one change of the roster had brought in and another had retired.

**Cause.** `Roster.with(Charter)` compares only with first keys. It must, because a verifier may learn of a charter after later changes that name its keys.

**Fix.** `AddGroup.objectionIn` refuses every key that the log's roster has ever listed. The log goes by that from level 3 on. `group sign` and `group add` refuse at every level.

**Test.** `ThirdLevelTest.aCharterCannotBringARetiredKeyBack`.
