# GW-1204: an encrypted topic that was named like Connect's did not count as secret

**Found by** a model that read the fix of [CONN-1201](bug-conn-1201.md) and had not written it. That fix brought it in.

**How it showed.** A framework could copy the records of `meter-disconnect-status` into plain topics.

**Cause.** Connect's own topics do not make their app a reader of secrets, and the end of a name alone marked one.

**Fix.** That ending must be whole words, and the topic must be compacted and readable by this app alone.

**Test.** `PlainCopiesTest#anAppsEncryptedTopicIsSecretThoughItIsNamedLikeConnects`.
