# GW-2402: a gateway kept an app's first profile, and logged plain text under a secret name

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** A user was given a profile of the same keys that names `payments` as a secret topic. The gateway still logged its record in the plain topic of that name.

**Cause.** `ServedApps` kept one client for each credential, made from the first profile that it had seen.

**Fix.** An app is served only while a user's profile has the terms that its client was made from (`ProfileTerms`). Otherwise it is given up, within a second or at the next login. A user whose keys or settings for encrypted topics differ from those that another user is served under is turned away. A different home or mirror turns nobody away.

**Test.** `GatewayLoginTest#aUserIsNotServedUnderAnotherProfileOfItsKeysThatKeepsFewerSecrets`.

**Cost.** A change of a profile costs its app what a restart of the gateway would.
