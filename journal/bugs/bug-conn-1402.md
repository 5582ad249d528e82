# CONN-1402: a takeover left a new encrypted topic without a key

**Found by** a model that tested the gateway and had not written it, on 4b8dffdf1.

**How it showed.** A gateway with `--encrypted --auto-create-topics` was killed just after a producer's new topic had appeared. From then on every record for that topic timed out, and nothing said why.

**Cause.** A creation logs the topic and then its first key. Only a repeated creation adds a missing key, and no Kafka client repeats one for a topic that it can see.

**Fix.** If a gateway's first batch for one of its member's encrypted topics is not logged within 3 s, `FirstKeys` repeats the creation with the topic's own terms. It first has a quorum confirm the topic, so that it does not bring back one that a recovery has lost.
A quorum can rewrite the readers in the log, so it does that only if they are all of its own member, or are those that the operator gives to topics on first use.
Any other readers were named in a call that got no answer, and its caller must repeat that, as with the library.

**Cost.** Such a slow first batch causes a few readings of the governance log.

**Test.** `TopicWithoutAKeyTest` fails without the fix.

The operator's readers do not count for a topic of connectors, which on first use is for its app alone. `#theOperatorsReadersDoNotCountForATopicOfConnectors` fails without that rule. [GW-1502](bug-gw-1502.md) adds the readers that the gateway's app has signed.
