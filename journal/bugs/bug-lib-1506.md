# LIB-1506: a lone reader that resumed again let a waiting member in

**Found by** a model that tested the fix of [KC-3](bug-kc-3.md) on real processes and had not written it.

**How it showed.** Five lone readers each had a librdkafka member waiting, and called `resume` again. In two runs of four, some members got in, and both kinds then got every message.

**Cause.** `SavedPositions.resume` gave the earlier lease back before it took the next.

**Fix.** The fix of [LIB-1503](bug-lib-1503.md) keeps the lease.

**Test.** `GroupSubscriberTest#aLoneReaderKeepsItsLeaseWhileItResumesAgain`, which fails without that fix. The tester's script and its control are right. Its twin for a call that fails showed [LIB-1651](bug-lib-1651.md).
