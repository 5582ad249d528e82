# OPS-2403: the submitting machine's credential held its member's secret

**Found by** a model that had not written the code, on real processes.

**How it showed.** An office without a network issued its submitting machine a credential named `authority`, as the guide says. Two minutes after the owner had taken it off a topic's readers, that profile opened a new message. No revocation could take the secret back.

**Cause.** `TopicKeyring.issue` chose between a pass and the secrets by the app's name. That was meant for the commands' own connection, but `credential issue` took the same way, and stored the result.

**Fix.** `TopicKeyring.issue` gives a pass whatever the name. The commands ask for `withSecrets` for their own connection, and so does `ClientProfile.issue` for a courier, whose caller has the authority key in hand. Revoking a credential of that name warns that an earlier release's holds the secret.

**Options.** Refusing the name would leave such an office no way to submit a long proposal. Telling it to pass `--no-member-secret` would leave the default unsafe.

**What remains.** Nodes take a list of readers from any credential of that name, and leave its signature to the clients. By reading, a thief can so log an unsigned list, which changes whom nodes serve ciphertext and makes publishers wait until `tally topic readers`. It yields no key.

**Test.** `SubmittingCredentialTest`.

**Cost.** A stored profile of that name can no longer call `setReaders`.
