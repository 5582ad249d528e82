# KC-5: the resend of a message that was sealed under a lost key was called a conflict

**Found by** a model that read the documents for known bugs.

**How it showed.** A recovery lost a grant and kept its messages. A resend by number got `SEQUENCE_CONFLICT`, which invites a double.

**Cause.** A resend was compared only under the keys whose grants are in the log. A key's ID is random, and a proof holds only the records' hashes.

**Fix.** After a recovery of group 0, a conflict waits until the logged records have been fetched. The keys that they name are derived from the seed in the owner's next grant. If that cannot be done, the outcome is unknown.

**Tests.** `EncryptedTopicTest#aResendOfAMessageWhoseKeyARecoveryHasLostGetsTheOriginalReceipt`.

**Cost.** One fetch for each such conflict. A member that refuses it turns a true conflict into an unknown outcome.
