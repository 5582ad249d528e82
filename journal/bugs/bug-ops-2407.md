# OPS-2407: the advice of `tally doctor` cut new apps off from encrypted topics

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** After a change of the authority key, `doctor` advised `tally keys secret`. That wrote a file without the earlier secret. From the node's next start a new app could not read the topic, and `doctor` said `ok`.

**Cause.** The command did not compare its keys with the member's earlier ones, and `doctor` looked only for the present one.

**Fix.** `NodeSecrets.lacksASecretOf` is the one rule, and it is that of an announcement: every key from the member's first, or from one that is trusted outright because an earlier is lost. The command refuses such a file, and `doctor` reports it.

**Cost.** A member that changed its authority key before it used encryption must give the earlier key too. `tally keys announce` already demanded that.

**Test.** `SecretAfterANewAuthorityKeyTest`.
