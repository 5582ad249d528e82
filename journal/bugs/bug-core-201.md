# CORE-201: a pending change of a seat closed that member's own names

**Found by.** A model that tested the core and had not written it.

**How it showed.** While a rotation of its keys awaited votes, customs could not create `customs-releases-0-changelog`.

**Cause.** The holder in every pending change counted as a newcomer, whose namespace is closed.

**Fix.** From level 3 on, present members are left out. A proposal for a past epoch still closes a true newcomer's namespace, because the liars know that name and it will be proposed again.

**Test.** `ThirdLevelTest.aPendingChangeOfKeysLeavesTheMemberItsNames`.
