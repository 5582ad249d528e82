# CORE-1404: just after an acknowledgement, `isHeldUp` can say that a subscriber is idle (open)

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** The call returned false within 46 ms of an acknowledgement, and that message came only later. It happened in 7 of 345 tries under faults, and in 1 of 4,002 without.

**Cause.** `BacklogCheck` asks for the heights that the members have announced. One member can have the certificate before a quorum of the others does.

**No fix has been tried.** The members would have to answer with the heights that they owe, as they do for a proof of the head. They give those only for one partition at a time, and a subscriber may have thousands.

**Marked test.** `ReadAfterWriteTest#aSubscriberThatLacksTheMessageIsNotCalledIdle`.
