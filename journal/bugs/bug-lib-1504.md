# LIB-1504: a gateway's restart lets waiting consumers in beside a native reader (open)

**Found by** a model that tested the fix of [KC-3](bug-kc-3.md) on real processes and had not written it.

**How it showed.** Members of librdkafka and aiokafka waited beside a lone reader. The gateway was killed and restarted, and both kinds then read on for good. That was seen once, and not in three further runs.

**Cause.** Those clients repeat their question for the offsets without joining again. The gateway holds back only members, and clients that it remembers holding back, because tools must be able to read a group's offsets.

**No fix has been tried.** The gateway would have to store who is waiting.

**Marked test.** `WaitingConsumerTest`.
