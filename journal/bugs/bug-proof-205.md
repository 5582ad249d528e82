# PROOF-205: a topic's deletion made a running audit say NOT SOUND

**Found by** a model that tested receipts and audits on real processes and had not written them.

**How it showed.** Four honest members with equal logs failed an audit, because they refused a topic that a quorum had just deleted.

**Cause.** The topics were listed once, and every later refusal was a problem.

**Fix.** After a refusal the governance log is read again. If it has deleted the topic or taken the auditor off its readers, the topic is listed as not audited. That fails only an audit that had named it.

**Tests.** `TrickledAuditTest#aRefusalIsNoProblemOnceTheTopicIsClosed`.

**Cost.** One reading of the governance log for each refusal.
