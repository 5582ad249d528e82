# KC-10: subscribers get a message that has no valid receipt (open)

**Found by** a model that read the documents for known bugs.

**How it shows.** A rogue app sends good tags with a bad signature. The message is logged and delivered under its true sender, and its receipt is unsigned.

**Cause.** On a topic's default terms, replicas check only their tags.

**State.** It is open. Only a signature convinces a third party, so every fix has some honest party check one for each request before delivery. With two liars that is a quorum of replicas, or each subscriber. The brief demands the opposite, that verification stay off the hot path.

| Option | What it takes |
|---|---|
| Check signatures by default | About 50 microseconds for each request at every replica. Existing topics stay as they are. `CreateTopic` compares this term, so a program that creates its existing topic at each start would be refused, unless that changes too. |
| Subscribers check them | The same for each slice at every subscriber. They would have to pass over a logged message, or stop at it. |

**An attempt.** Every topic was made to check signatures, by one line in `TopicTable`. The marked test then passed. Five of the ten other cases of `TagsTest` failed, because the abuse of tags that they tell of could no longer happen.
`peak.yaml` then ran once on each build for 55 s, with `--scale 0.02 --client-scale 0.02 --share-verification`. Seven nodes and the clients shared eight crowded cores.

| At 5,000 messages a second | Signatures checked for a message | Messages per broker CPU-second | Delivery p99 |
|---|---|---|---|
| Tags | 0.78 | 777 | 268 ms |
| All signatures | 7.97 | 671 | 496 ms |

That is 200 microseconds more for a message. [An earlier run](../tags-in-place-of-signatures.md) at 25,000 a second had about the same, which there was 45% more CPU. At the brief's peak it would be 50 more cores.
So the attempt worked, and was not kept. It ends the [promise](../../docs/promises.md) that no publisher's signature is checked in steady state. It would also need a rule of level 3 for existing topics, and all tests of tags moved to level 2. Neither was written.

**A second attempt** was built in full, since a fix is to be kept even if it costs speed. Home, leader and followers checked every signature, and passed slices on without their tags. All that judged by tags was deleted.
It needed no level. To a node of the previous release, a new one is like one whose tag is wrong, and `BadSignature` already deals with that. But the [stories](../../docs/internals/stories.md), which charge 85 microseconds for a check, collapsed at 25,000 messages a second. Each row is one run.

| Story | Cores of a node | Acknowledged a second, at worst | Worst delay | Its limit |
|---|---|---|---|---|
| `peak` | 3, as in the test | 7,045 | 15.0 s | none |
| `cut` | 3 | 6,620 | 28.1 s | 1 s |
| `spam` | 3 | 3,240 | Some messages never arrived. | 1.5 s |
| `peak` | 5 | 20,940 of 22,625 | 2.4 s | none |
| `cut` | 6 | 22,255 of 22,625 | 0.9 s | 1 s |
| `spam` | 6 | 8,175 | 15.5 s | 1.5 s |

Signatures took 2.05 of a node's 4.2 busy cores, so they doubled its work. Even with twice the cores, two flooding liars held every message up for many seconds, while two thirds of the cores were idle.
Such a halt is worse than the bug, so the change was left out.

**A third attempt** put the second's checks in parallel. It changed only the stories' model of the node's threads, to see whether the real change could pass. Each row is one run.

| What was changed | Story, cores | Worst delay | Its limit |
|---|---|---|---|
| A peer's message is checked on up to eight threads. | `cut`, 3 | Some messages never arrived. | 1 s |
| The same | `spam`, 3 | Some messages never arrived. | 1.5 s |
| The same | `spam`, 6 and 12 | 23.2 and 14.8 s | 1.5 s |
| Also, the home checks on other threads and nothing waits for that. A node pays once for a signature, and only five sevenths of the price. | `cut`, 3 | 10.1 s | 1 s |
| The same | `spam`, 3 | 13.2 s | 1.5 s |
| The same | `spam`, 6 | 0.9 s, with a p99 of 139 ms | 1.5 s, and 130 ms |
| Only the first node that sees a signature pays for it, in full. | `spam`, 3 | 1.8 s | 1.5 s |

That traced the collapse: the one thread that serves clients also checked their signatures, and was full. But without that fault the nodes still lack the CPU.
Five sevenths is the least that any such fix can pay. A quorum may hold only three honest members, so at most two members may leave a signature unchecked. That came to 3.2 busy cores in the calm, where the stories have 3.
So no arrangement of threads passes them, and the last row, which is too cheap to be a fix, fails too.

**A fourth attempt** had each subscriber check each slice's signature, and pass over a bad one. That took five lines in `MessageIterator`, and the marked test passed.
But `TagsTest#aBadSignatureThatAllAcceptIsLoggedAndHoldsUpNoSubscriber` then broke `P3_SUBSCRIBER_SEES_THE_LOG`. The message is certified and has an offset, so to pass over it leaves a gap, which P2 forbids. To stop at it lets one rogue app halt all readers of a topic.
To hand it over as unreadable still gives it to the app, and would have the brief's returning subscribers check a signature for every slice of three days.

**What is left** is a choice between this bug and the brief's demand that signatures stay off the hot path. With twice the cores the third attempt nearly meets the targets. A topic's `--check-signatures` makes that choice today.

**What a subscriber can do.** The bug stays, but a subscriber now pays for the check only where it needs it, message by message.

| Way | Kept | Why |
|---|---|---|
| `Message.isSigned()`, from the slice that the message came in | Yes | It needs no request, and works from one member. It also checks the credential, as a receipt does. |
| Fetch the receipt and verify it | It already worked | It takes a round trip and five more signatures for each message. |
| A header on each record of `__receipts.TOPIC` | Yes | A Kafka app in any language can ask about one offset, and needs no verifier. |
| That header on every record of the topic itself | No | The gateway would check every signature for every consumer, which is the fourth attempt again. |
| `signed` in every line of `tally subscribe --json` | Only with `--check-signatures` | The same cost, for whoever reads a backlog. |

**Tests.** `TagsTest#noSubscriberIsGivenAMessageThatCanHaveNoValidReceipt` is marked. `TagsTest#aSubscriberCanTellAMessageWithNoValidReceiptFromASignedOne` shows the check, and `UnsignedMessageTest` shows all three ways on real nodes.
