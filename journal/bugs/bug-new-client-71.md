# NEW-CLIENT-71: an app whose credential a change of the roster had voided was never told

**How it showed.** A tester of the operators' commands found it on real processes, with no fault. After `propose authority KEY --void-credentials` was enacted, a running app's sends never completed and its subscriber stayed silent.
New commands said that too few members had answered.

**Cause.** Members prove the new epoch and then refuse the connection. The client verified that proof, but never checked its own credential against it. It learns of a revocation from the governance log, which such an app can no longer read.

**Fix.** Whenever a connection fails, `CredentialWatch` checks the credential against the latest proven roster, once for each epoch. If it is void there, publishers, subscribers and readers of the governance log fail with `REVOKED`, as after a revocation.
That begins 2 s after the proof, so that answers on connections which were still open are not cut off. No member's word is involved.

**Siblings.** A seat that goes to another member voids its credentials in the same way, and meets the same check. A question that needs no look-up, such as for the members' status or about a topic that the client knows, still fails as if too few members had answered.

**Test.** `VoidedCredentialTest`, whose first three tests fail without the fix.

**Cost.** A few signature checks for each new epoch.
