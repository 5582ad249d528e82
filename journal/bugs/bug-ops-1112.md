# OPS-1112: with `--only-member`, commands went by that member's clock

**Found by** a model that tested the fix of [CORE-1001](bug-core-1001.md) and had not written it. That fix brought it in.

**How it showed.** The member's clock was 2 h ahead. `subscribe --since 1h` exited 0 with none of four messages, and `lag` found no group.

**Cause.** For a client that is confined to one member, that member's answer passed for a quorum's.

**Fix.** Such a client goes by its own clock.

**Test.** `MembersDateTest`.
