# NEW-CORE-18: a head that a liar never supplied made the plan drop an honest member's lock

**How it showed.** In a test, written after reading the planner. All that was left of an acknowledged message was the lock in an honest backup. One of that lock's keys had been changed since. A liar reported the certificate of the rekey checkpoint, and
supplied nothing. The plan kept nothing, and named only the liar. It takes no leaked key.

**Cause.** A lock with a retired key did not count if any report had a head from after the retirement. That is meant for a made-up lock that outranks such a head.

**Fix.** A head that outranks the lock no longer rules it out. If the head is supplied it is the base anyway. If not, the plan is the one that the liar could have had by leaving it out.

**Test.** `LockWithARetiredKeyTest#aHeadThatIsNeverSuppliedDoesNotRuleItOut`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading, a lock that now counts must still have more than f keys in use, and is doubted if it becomes the base. Nothing was found.
