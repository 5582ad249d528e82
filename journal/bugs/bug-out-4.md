# OUT-4: a pattern for a member's topics also read the gateway's own records

**Found.** A model that tried other brokers' bug reports on the gateway and had not written it found it. A librdkafka consumer of `^customs\..*` got binary records of `customs.registers`, and each commit brought on the next.

**Cause.** The list of all topics had the registers, marked as internal. librdkafka ignores that mark.

**Fix.** The list leaves both topics of registers out. They are still described by name.

**Cost.** Tools that list topics do not show them.

**Test.** `TopicsAsToldTest.theListOfAllTopicsLeavesOutTheRegisters`.
