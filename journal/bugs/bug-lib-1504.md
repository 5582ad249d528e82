# LIB-1504: a gateway's restart let waiting consumers in beside a native reader

**Found by** a model that tested the fix of [KC-3](bug-kc-3.md) on real processes and had not written it.

**How it showed.** Members of librdkafka and aiokafka waited beside a lone reader. Each node was frozen, the gateway was killed and restarted, and both kinds then read on for good. That was seen once, and not in three further runs.

**Cause.** By reading there were three ways in, and it is not known which that run took.

- Those clients repeat their question for the offsets without joining again. The gateway holds back only members, and clients that it has held back before, because tools must be able to read a group's offsets. It kept those clients in memory.
- If the lease could not be read within 2 s, the client was let in, even if it had met that lease a moment before.
- An outage counted towards the lease's end, though the reader could not renew it then.

**Fix.** The claim lists the `WaitingClients` for the next gateway. A client on that list waits until a quorum shows that the lease has ended, and a lease counts anew after an outage.
The previous release rejects a claim with a further note. So each client is an entry in the note of consumers, which that release takes for a consumer of no group that has timed out.

**Tests.** `WaitingConsumerTest` has the first way and the third, and both cases fail without the fix. The second way has no test of its own.
A script with two members each of librdkafka and aiokafka did not show the bug on the old code, in one run each with restarts, with an outage of 30 s, and with freezes and a restart. With the fix, only the outage was run, and was right too.

**Cost.** The claim is written when a client begins or ends its wait. A tool with such a client's host and client ID is now held back after a restart too. If the nodes of the leases go down, a waiting client waits until they are back.
A client whose gateway dies before [its first refusal](bug-ci-1604.md) is not listed. That is among the starts within seconds which KC-3 names.
