# KC-8: one liar could have a new client send plain text under an encrypted topic's name

**Found by** a model that read the documents for known bugs.

**How it showed.** In a scripted exchange, a lying home showed a plain topic that a recovery had lost, and was sent the message in the clear.

**Cause.** A publisher's look-up asked no quorum, since a lost topic takes no message.

**Fix.** `PublishClearance` has a quorum of group 0 name the last recovery, once for each plain topic, and sends nothing until then. While group 0 is silent, a quorum of another hosting group will do.

**What failed.** A first version went on if no quorum answered, so a liar only had to cut the client off from the others.
The further round trip then failed two cases of `SlowViewsTest`. In one, nodes that had only just caught up replaced a leader whose heartbeats were a moment behind. `LeaderFitness` already gave such a leader the benefit of the doubt for its silence, and now does when a quorum misses it too.
The other gave a new client 0.1 s to get 35 partitions locked, and only 10 were, so its story did not take place. That client now publishes once beforehand.

**Tests.** `LostGovernanceFromAnotherMemberTest#norGetAPublisherToSendItPlainText`.
Five tests had a new client publish while no quorum answered, to scripted members that go on ordering. Their client now confirms the topic before the fault, and they assert what they did.

**Cost.** Each publisher asks group 0 at its start. While that is silent, its first message to another group comes 2 s later. An app that may reach only its home cannot begin while the members take over a second to answer one another.

**What no client can tell.** A new client without `--secret-topic` knows nothing of a name but what the members say. So a quorum's second governance log deceives it. That takes more than f liars, so it is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults), with a passing test in `EncryptedTopicTest`.

**An added group that a recovery has lost whole.** It can go on running, with a plain topic whose name an encrypted one has taken. Nobody who creates a topic knows of that group, and while group 0 is out of reach every answer is the same as in a plain outage.
So the client has no fact, and must wait for one. An app that may use encrypted topics now takes no added group's word that a topic is plain, until a quorum of group 0 has once confirmed that very placement. It stores that beside its profile.

| Option | Who waits while group 0 is down | Leaks |
|---|---|---|
| Any hosting group's word, as before | Nobody | Yes |
| Only group 0's word | Every new process, in every group | No |
| Only for added groups | Every new process that publishes there | No |
| Only for added groups and apps that may use secrets, and stored (chosen) | Such an app, for its first message ever to that topic | No. An app that has stored it has meant the plain topic. |

`PlainTopicOfAnAddedGroupTest` has the three cases. It stages the outage, since no client can tell that from the loss.

**A group that has yet to hear of the recovery.** This was at first called impossible to fix too. A model that checked the argument saw that it weighed only the publisher.
After a recovery, an encrypted topic is now created only once a quorum of every group has the present log, and a publisher takes a quorum's word in place of f + 1 members'. The two share an honest member. So creating one then needs every group, and no publish waits for group 0. A liar can keep an app that reaches only its home from beginning while group 0 is down.

**An app that reaches only its home.** The fix at first kept such an app from every group while group 0 was down, as a model found that read the change and had not written it.
A relayed quorum of the hosting group then did for it (`GroupsTest#oneThatReachesOnlyItsHomePublishesThenToo`). But those reports said nothing of the topic, so one lying home could again draw plain text.
Now each report names the last recovery of group 0 that its node knows, in a field that following groups did not use. A quorum must know of none after the topic's proof. `LostTopicFromALyingHomeTest` fails without that.
