# OPS-1104: `credential list` called a newcomer's credential valid although its name was revoked

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The member that had held the seat had revoked that name. The newcomer's app could not publish, and was listed as `valid`.

**Cause.** The list went by the member's name, while the nodes end a publisher ID for its seat.

**Fix.** It asks the nodes' rule.

**Test.** `EncryptionAfterALeaverTest`, which has a newcomer anyway.
