# CORE-207: a limit on retention below 30 days ended saved positions

**Found by.** A model that tested the core and had not written it.

**How it showed.** After `tally propose limit retention 7d`, a member without registers could not create them, so `subscribe --group` failed.

**Cause.** The two topics were held to the limits and to the list of creators like any other.

**Fix.** From level 3 on they are exempt, but only on the exact terms of `TopicCreationRules.forRegisters`, which the library uses. A lesser retention was rejected, since it would end a stopped group's positions sooner.

**Test.** `ThirdLevelTest.noLimitKeepsAMemberFromItsRegisters`.
