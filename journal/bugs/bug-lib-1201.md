# LIB-1201: after a recovery, an app that reaches only its home cannot create an encrypted topic (open)

**Found by** [a model that tested the fix](../testing-streams-secrets-and-stranded-gateways.md) of [KC-8](bug-kc-8.md) and had not written it. It was seen once, on 96e8ae488.

**How it showed.** Group 0 had been recovered, and all nodes of both groups ran. The app was told that no quorum in group 1 had answered. An app that reached all members could create the topic.

**Cause.** Since ece052cd6, such a topic is created only once a quorum of every other group reports the recovery. Why the home did not bring those reports has not been traced.

**No fix has been tried, and no test shows it.**
