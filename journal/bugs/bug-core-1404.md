# CORE-1404: just after an acknowledgement, `isHeldUp` could say that a subscriber is idle

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** The call returned false within 46 ms of an acknowledgement, and that message came only later. It happened in 7 of 345 tries under faults, and in 1 of 4,002 without.

**Cause.** `BacklogCheck` asked for the heights that the members had announced. One member can have the certificate before a quorum of the others does.

**Fix.** It sends an `OwedHeadQuery`, whose heights also cover what the node has attested. A quorum has attested whatever is acknowledged, so no quorum of such answers leaves it out.
A node that may have forgotten what it attested answers with `UnsureHeads`, which counts only where the word of the member in use has to do (P5).

Two other ways were weighed, and not built.

- A `HeadProofQuery` covers the same, and needs no new message. But it takes a read of the disk and a proof for each partition at each member, and a subscriber may have thousands.
- `HeadQuery` itself could have answered so. But the readers of the governance log wait for the height that it names, and one that is only attested may never be certified.

**Cost.** The client protocol has two more messages, on connections of level 3. A node of the previous release is sent the old question, so the bug remains until the nodes are upgraded. Each call now takes a turn of the replicas' threads.
If an outage begins between a batch's attestations and its certificate, the subscriber counts as held up until it ends, since that batch may have been acknowledged.

**Tests.** `ReadAfterWriteTest#aSubscriberThatLacksTheMessageIsNotCalledIdle` fails without the fix. `QueryHandlerTest`, `ServingBoundsTest` and `UnservedPartitionsTest` cover the new answers and their bound.
The tester's script then had no wrong answer in 669 tries with four members, though it seldom showed the bug before. Another model had none in 13,326 tries while it killed, paused and wiped nodes.
