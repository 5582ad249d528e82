# CORE-1001: commands on a machine with a wrong clock gave wrong answers

**Found by** a model that tested the core and had not written it.

**How it showed.** With a clock that was ahead, `proposal list --open` left out an open proposal, and `lag` a group that had just saved. With one that was behind, a revocation expired at once, and `status` exited 1 for a working group.

**Cause.** Each held the machine's own clock against certified times. So did `subscribe --since 15m`, which then skipped messages.

**Fix.** `Governance.clock` gives the date by a quorum of a group's nodes, and all of those use it.

**Cost.** One more round trip. Without a quorum the command waits for that question too, and then uses its own clock. So does one that signs offline, with `--history`.

**Test.** `CommandsWithAWrongClockTest`.
