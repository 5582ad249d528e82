# OPS-1005: before level 3, `credential revoke --replaced` failed for a false reason

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** It said that the roster was being changed, which invites a retry. The key stayed valid.

**Cause.** `MotionEffect` did not look at a change's level, so the command logged a record that level 2 ignores, and guessed why.

**Fix.** It objects to any change of a later level, before anything is signed. No logged record's verdict changes, since such a motion was never opened.

**Test.** `ThirdLevelTest#aChangeOfALaterLevelIsRefusedForThatReason`.
