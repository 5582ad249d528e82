# KN-5: after a long outage the default publisher dropped the message under way, and logged the next

Also found as CHK-3.

**How it showed.** An outage outlasted the publisher's ID. In an idle partition the message under way failed with `OUTCOME_UNKNOWN` after two more minutes, and the one behind it was logged.

**Cause.** A message moves to a new ID only with a checkpoint from after the old one's expiry. A partition that is idle and has no expiring row made none, and `ExpiryResolver` gave up after two minutes. It gave up in a long halt too.

**Fix.** A home that refuses an expired slice wants a checkpoint, and tells its peers with `CheckpointsWanted`. Every replica that wants one repeats that each second, so an honest leader is never timed for a request that it has not heard.
Voters accept any checkpoint that is a minute past the last. If they had to know of the request, an app could depose a leader by asking it alone.
A node that still lacks the checkpoint marks its FinalSequence, and marked answers do not count towards the two minutes. So the publisher gives up only once a quorum has the checkpoint and the proof has been trimmed.
It also looks in the governance log meanwhile, because no checkpoint is made for an app that has lost its right.

A slice without records, under the new ID, would have needed no message between replicas. But every verifier assumes that a slice has a record.

**Tests.** `OutageLongerThanAnIdTest` (also with a long halt, a dead leader, a leader that withholds checkpoints and a home that asks for none) and `OutageThatOutlastsAnIdTest`.
`PublisherIdsTest#withoutAProofTheOutcomeStaysUnknownAndLaterMessagesGoOn` demanded the bug. Its replacement demands the same outcome where the proof really has been trimmed.
The storms' `ExpiringLoad` no longer allows an unknown outcome in idle partitions or after a halt.
In one run of the strict `tools/storm outages 1`, all 135,664 messages had an outcome and none had a failure that the storm forbids. A time limit ended it while it read the logs back, so the checker gave no verdict.

**Cost.** A new message between nodes, and one more byte in FinalSequence. A liar, or an app that may publish, can have a checkpoint made once a minute in an idle partition, as a trickle of messages always could.
Governance commands are not covered: that log is never trimmed, so it makes no checkpoint on request.

**Second reading.** The publisher still gave up if group 0 came back later than the topic's group: [NEW-CLIENT-2](bug-new-client-2.md). The reproducer is kept unchanged, and `ExpiringLoad` is stricter than it was.
The replacement in `PublisherIdsTest` no longer read the log, so it now checks that no message took two offsets.
A governance command that outlasts its ID breaks no promise. Its outcome is truly reported as unknown, nothing is queued behind it in an order, and a topic, proposal, vote or enactment that is sent again is first looked for in the log.
Tests of what a liar can do with `CheckpointsWanted` found [NEW-PROGRESS-2](bug-new-progress-2.md) and [NEW-PROGRESS-10](bug-new-progress-10.md).
