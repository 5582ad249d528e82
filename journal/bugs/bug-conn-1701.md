# CONN-1701: a rival keeps a Kafka app from creating a shared topic (open)

**Found by** a model that tested the gateway on real processes and had not written it. It is what stays of [CONN-1604](bug-conn-1604.md).

**How it showed.** Another member listed ours as a reader of an encrypted topic. An app that had never read it then got `POLICY_VIOLATION` for a new topic with readers of other members.

**Cause.** `TopicSafeguards` makes an app that may read any encrypted topic say whether a shared topic is to be encrypted. Any member can make that true of another's apps.

**Not fixed.** Nothing was tried. To go by what the app has read would leak, since frameworks create their topics first. A fix needs a fact that only the app's own member controls.

**Test.** `PlainCopiesTest#aRivalsEncryptedTopicKeepsNoAppFromCreatingASharedOne` is expected to fail. The same request succeeds there before the rival's topic exists.
