# KN-15: an honest mirror was blamed for a member's word

**Found by** the promise check, five times, and traced by two models that read the code. It is also REV-305.

**How it showed.** A subscriber that started at an offset or a time left an honest mirror for "damaged, forged or outdated data".

**Cause.** A member said where the start lay, and the mirror was asked for the batch before. If that held wanted messages, because the member had trimmed them or lied, the mirror was said to have skipped them.

**Fix.** A mirror is asked only from a place that is pinned or saved. A range that does not fit is verified by itself, and if it is genuine, nobody is blamed. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Test.** `MirrorsAsSourcesTest#aMirrorDoesNotAnswerForAMembersFalseWordOnWhereAnOffsetLies`.

**Cost.** After a start at an offset or a time, the member sends its first window before a mirror takes over.
