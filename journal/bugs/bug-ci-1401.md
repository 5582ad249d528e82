# CI-1401: a Java producer stayed with a frozen holder while a third gateway was down

**Found by** the full checks. `GatewayClusterTest#aFrozenHolderIsReplacedStandsByOnceItWakesAndCanTakeOverAgain` ran out of time once, on 4b8dffdf1. Only the end of its trace survived.

**Cause.** That test lists three gateways and starts two. Since the fix of [KC-18](bug-kc-18.md), producers were told of all three.
When a request to the frozen holder times out, Kafka's Java client asks another broker who leads, and 50 ms later connects to the holder again. If it has asked the gateway that is down, it pauses for 100 ms.
By then it is connecting to the holder, which it prefers to any broker without a connection. Both pauses double at each timeout, up to a second each. Only then can chance let a question come first, by calculation in one round of nine.
After 120 s the records expire. The test did not look at that, and waited three more minutes to read them.

The failed run's own log is lost, so this is a cause that fits it and repeats, and no proof that there is no other.

**Fix.** Java's clients are told of gateways that are down only while no other gateway is well.

| Producers with one record each, and requests that time out after 4 s | Within 8 s | In 22 to 112 s | Expired |
|---|---|---|---|
| 70, before | 41 | 27 | 2 |
| 200, before | 137 | 63 | 0 |
| 200, after | 200 | 0 | 0 |

Of four runs of the unchanged test before the fix, one took 30 s for that stage, and its client's log shows the sequence above. After it, that stage took at most 8 s in all of 41 runs on crowded cores. A further run failed before the test began, as a node did not start.

**Cost.** Take three gateways, of which one is down when a client asks. If that one starts and both others die within five minutes, the client needs it in `bootstrap.servers`, and a version from 4.0 on.

**What it leaves.** The same loop begins if a listed gateway has died since the client asked, if a question for the leader was under way at the freeze, or if the client's own thread stalls for 50 ms just after the timeout. That is KC-18.

**Tests.** `GatewayHandoverTest#soDoManyWhileAThirdGatewayIsDown` fails without the fix. The test that found the bug keeps its limits. It now fails at once at a failed send, and says in which stage it stood and how far each client had come.
