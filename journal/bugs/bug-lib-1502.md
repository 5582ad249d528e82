# LIB-1502: `isHeldUp` was false after another kind of reader had stopped a lone one

**Found by** a model that tested the fix of [KC-3](bug-kc-3.md) and had not written it.

**How it showed.** The reader got `FENCED`, and then called its topic idle.

**Cause.** Its lease made it leave the partitions, and only those that are being read were looked at.

**Fix.** The subscriber remembers the topic as stopped until the app seeks, subscribes or unsubscribes there.

**Test.** `GroupSubscriberTest#aLoneReaderThatComesBackBesideASharedGroupIsStopped`.
