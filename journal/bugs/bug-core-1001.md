# CORE-1001: commands on a machine with a wrong clock gave wrong answers

**Found by** a model that tested the core and had not written it.

**How it showed.** With a clock that was ahead, `proposal list --open` left out an open proposal, and `lag` a group that had just saved. With one that was behind, a revocation expired at once, and `status` exited 1 for a working group.

**Cause.** Each held the machine's own clock against certified times. So did `subscribe --since 15m`, which then skipped messages.

**Fix.** `Governance.clock` gives the date by a quorum of a group's nodes, and all of those use it.

**Cost.** One more round trip. Without a quorum the command waits for that question too, and then uses its own clock. So does one that signs offline, with `--history`.

**Later.** That fallback was the same wrong answer: without a quorum, or with `--only-member`, `subscribe --since 1h` on a clock two hours ahead exited 0 with no message, and `proposal list --open` left out an open proposal.
Now an age, the end of a period and the test message of `status` wait for a quorum's date as long as for any answer, and fail without one. One round of questions was not enough for that, since it gives the other members only 2 s after the first.
Decisions are shown as of the log's last certified time then. Only a new proposal is still dated by the machine's clock, and says so, because a member must be able to sign one during an outage. Refusing lost for that reason.

**Test.** `CommandsWithAWrongClockTest`.
