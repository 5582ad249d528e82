# NEW-CORE-13: a further recovery forgot that its base was doubted

**How it showed.** In a test, written after reading the fix of [NEW-CORE-8](bug-new-core-8.md). A lock that one leaked key had completed was the base of a recovery. A second recovery followed before that lock was certified. An honest node
then certified the lost, shorter rival.

**Cause.** A lock was doubted only if at most f reports held it. But enacting gives the base to every node, so all of them report it next time.

**Fix.** A base lock with a retired key is doubted, however many hold it.

**Test.** `DoubtedBaseTest`, which failed before the fix.

**Cost.** The cost of NEW-CORE-8 now falls on any recovery whose base is a lock from before the last change of one of its keys.

**Second reading.** By reading, no reporter's proven head that leads to the base lies at a doubted height, and the base's own certificate can cover all those heights in one range. Nothing was found.
