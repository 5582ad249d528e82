# LIB-1201: after a recovery, an app that reaches only its home could not create an encrypted topic

**Found by** [a model that tested the fix](../checks/testing-streams-secrets-and-stranded-gateways.md) of [KC-8](bug-kc-8.md) and had not written it. It was seen once, on 96e8ae488.

**How it showed.** Group 0 had been recovered, and all nodes of both groups ran. The app was told that no quorum in group 1 had answered. An app that reached all members could create the topic.

**Cause.** Since ece052cd6, such a topic is created only once a quorum of every other group reports the recovery. `DecisionSpread` asked for that only on a connection to each member.

**Fix.** It first has the home relay a quorum's signed standings, which name the last recovery of group 0. Publishers go by the same statements.

**Test.** `LostTopicFromALyingHomeTest#anAppThatReachesOnlyItsHomeCreatesAnEncryptedTopicOnceEveryGroupHasHeard` fails without the fix. The case was not run again on real processes.
