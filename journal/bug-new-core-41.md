# NEW-CORE-41: questions to the parent group pile up, so a following group trims late

It is open, and has no test yet. Nothing is lost or trimmed early, and publishing goes on.

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-CORE-39](bug-new-core-39.md). Group 0 was paused for 112 s, and came back without one of its four nodes. Group 1 then trimmed nothing for about two minutes more.
With `heartbeatMicros` at 40,000, one dead parent stopped its trims until that parent was back. Each case showed twice, and its control passed.

**Cause.** A node asks its own member's parent at every heartbeat, and `ChildLinks` reads at most 20 questions a second. Stamps queue behind the rest, and come back too old. With f other parents down, that parent's stamp is needed.

**What is left to try.** `ParentLinks` could send no unstamped question while a few stamps are out, and reconnect after ten of them. Nothing was built.
