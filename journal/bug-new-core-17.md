# NEW-CORE-17: after a lost revocation, another credential of that member can be barred (open)

**How it showed.** In a test of what [FORK-6](bug-fork-6.md) names as its cost. A recovery lost a revocation, for which a partition had removed a row. Another app of that member, about which nothing was ever decided, could then log nothing there.

**Cause.** A checkpoint remembers such credentials as a set of 64 bits, so one in 64 of the member's others shares each bit. The bar keeps old messages from being logged twice, and has to stay.

**What was weighed.** A list of the credentials has no bound, since a member may issue and revoke any number. More bits make every checkpoint larger, and only lower the odds. Neither was built.

**What was done.** The library cannot prove this refusal from the governance log, so the messages still time out. The error now says that a member has called the app forbidden, and that a new credential mends that after a recovery. That text has no test.

**Test.** `LostRevocationTest#anotherAppOfThatMemberIsNotBarred`, marked as expected to fail.
