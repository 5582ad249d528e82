# NEW-CORE-51: a following group still trimmed under an old retention after an outage of its network

**How it showed.** The seventh reading of the core found it, in tests against the fix of [NEW-CORE-37](bug-new-core-37.md). The nodes of group 1 ran on for 40 s without hearing anybody, while a retention was lengthened. When all links came back, the overdue checkpoint trimmed the topic's messages for good.
The same happened when only their wall clocks went on, as on a suspended machine. It takes no liar.

**Cause.** A node doubted its governance log only after a start, or a gap in its monotonic clock.

**Fix.** To be cut off from its group now counts as a pause, and so does a jump of the wall clock by over 2 s (`ParentCheck`).

**Tests.** `MissedDecisionsTest#norAfterAnOutageOfItsNetwork` and `#norAfterItsMachinesWereSuspended`. Both failed before.

**Cost.** That of [NEW-CORE-39](bug-new-core-39.md), whose stamps now do this work. A jump of the wall clock voids them.
