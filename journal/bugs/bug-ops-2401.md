# OPS-2401: a running node never took up a new secret under a new passphrase

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** A member replaced `member.secret` and its passphrase. Publishing to its encrypted topic failed until the node was restarted, and `tally doctor` said that the node had the secret.

**Cause.** `SecretFile` tried the new bytes with the remembered passphrase, forgot that, and never tried the same bytes again. `doctor` read the file itself, and did not ask the node.

**Fix.** After the remembered passphrase the node gets it anew. A failure is remembered together with what the passphrase's file held, so a change of either brings another try. `/ready` says whether the present file has been refused, and `doctor` then fails.

**Cost and limits.** A new passphrase costs one more Argon2 run. The node tries a new file at the next request for a key, so `doctor` cannot report a refusal before that.

**Test.** `SecretFileTest`.
