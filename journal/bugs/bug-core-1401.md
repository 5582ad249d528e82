# CORE-1401: with one member's clock ahead, the older process of a named ID fenced the newer

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** One of four members was 25 s ahead. The older process published after its successor's first acknowledgement and was logged. The successor stopped with `FENCED`.

**Cause.** A process yielded only to a start that was later than the fastest member's date for its own, since another quorum might have dated a dead predecessor by that clock. So one member could take the order from any two starts within a minute.

**What lost.** Leaving the fastest clock out lets a dead predecessor fence the only process, as in `RestartTest#membersWhoseClocksAreAheadMakeNoDeadProcessASuccessor`. Both cases looked the same, so the session had to say more.

**Fix.** Its last four bits now say whether the app's own clock agreed with the quorum to within a second. Two such starts that are over 2 s apart have their order, whatever a single member says.

**Test.** `RestartTest#oneMemberWhoseClockIsAheadDoesNotUnfenceTheEarlierProcess` fails without the fix.
`#aDeadProcessOfThePreviousReleaseThatWasDatedAheadFencesNobody` fails if the bits count at level 2, and `#fromLevel3TheSameSessionIsASuccessors` if they do not at level 3. Each learns of the session by a refusal, by asking, and after a trim.

**Cost.** Two processes that start in one millisecond draw the same session once in 4,096 times, and not once in 65,536. One in 16 of the previous release's sessions has those bits by chance, so they count only from level 3.
If a member's clock and one of the two apps' clocks are both wrong, starts within that error still have no order, as [LIB-206](bug-lib-206.md) says.
