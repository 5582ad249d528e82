# CON-11: a recovery's uncertified base could be left with nobody

**How it showed.** By reading only. If every honest holder of the floor had a higher lock that the plan gave up, none of them kept the base, and the partition depended on the liar that had reported it.

**Cause.** `enact` journalled the base, but the store keeps the higher of two locks. The replica then let go of that one, and had none.

**Fix.** In the store, as in the replica, a lock that the recovery gave up gives way to one that it kept. `enact` offers each base again after the record of the recovery, in the same sync.
The [fix of CON-6](bug-con-6.md) also removed the likeliest way for a reporter's lock to be given up.

**Test.** `GivenUpLockTest`.

**Cost.** One more small record for each uncertified base.

**Second reading.** By reading only, comparing the store's rule with the replica's. Nothing was found.
