# LIB-501: a Kafka consumer skipped all that was kept, in a group that began at a time

**Who found it.** A model that tested the fixes of saved positions and had not written them.

**How it showed.** It got none of 20 kept records. The fix of [LIB-211](bug-lib-211.md) caused this, and no release had it.

**Cause.** That fix saves the offset 0 with a time that may have expired, and the gateway handed it on.

**Fix.** The gateway gives the partition's start for such a position.

**Tests.** `ResumedOffsetsTest#aGroupThatBeganAtATimeWhichHasExpiredGetsAllThatIsKept`.

**Cost.** Gateways must be upgraded before the libraries whose groups they share.
