# NEW-CORE-41: questions to the parent group piled up, so a following group trimmed late

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-CORE-39](bug-new-core-39.md). Group 0 was paused for 112 s, and came back without one of its four nodes. Group 1 then trimmed nothing for about two minutes more.
With `heartbeatMicros` at 40,000, one dead parent stopped its trims until that parent was back. Nothing was lost or trimmed early.

**Cause.** A node asks its own member's parent at every heartbeat, and `ChildLinks` read at most 20 questions a second. Stamps queued behind the rest, and came back too old. With f other parents down, that parent's stamp is needed.

**Fix.** A parent still gives a child 20 answers a second, but reads up to 128 questions for each. It answers the last, with the last stamp (`WaitingQuestions`).
To have the child hold back while stamps are out would have slowed decisions, since a parent that is in doubt returns none.

**Test.** `BacklogOfQuestionsTest`, which counts the answers that a stamp waits for on a real connection, and fails without the fix. With the tester's script, trims were back within 13 s of a pause of 105 s.

**Cost.** A lying child can make a node decode 2,560 questions of 20 bytes a second, where it was 20. The reads of the disk are as few as before.
