# OPS-1403: a recovery called a store that was away damaged

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The only whole member had its cold folder unmounted. `supply` wrote a file that said "damaged", and the guide then led the members to a plan that lost the whole topic.

**Cause.** `StoppedReplica` noted every `DamagedHistoryException` as damage, and never asked whether it was an outage.

**Fix.** An outage that no other member's file bridges fails the step. It writes no file, and says to run it again once the store is back.

**Cost.** The node's other partitions are not supplied either, until the store is back or `cold` is taken out.

**Test.** `LockAboveDamageTest#aStoreThatIsAwayIsNoDamageAndFailsTheStep`.
