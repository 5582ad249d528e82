# OPS-1007: at level 3, the previous release's `subscribe --idle` printed nothing and exited 0

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** After the vote, that command printed none of a topic's ten messages. Only its notices named the level.

**Cause.** It takes any time without messages for idleness. The fix of [OPS-705](bug-ops-705.md) dropped only publishes, so it still found the topic, under a checkpoint of level 2.

**Fix.** A node answers such a connection nothing but its status, so the command fails when it looks for the topic.

**Cost.** An old library can no longer read what was logged before the vote.

**Test.** `BadInputTest#norIsSuchAnAppLetBeginToRead`.
