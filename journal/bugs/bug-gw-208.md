# GW-208: two keys of one app took the claim from each other in one gateway

**Found.** A model that tested the gateway and had not written it found it. The gateway replaced itself 15 times in 40 s, and 350 of 800 records failed.

**Cause.** It kept a claim for each pair of keys, while the register belongs to the app's name.

**Fix.** A login with other keys is turned away, with the reason in the log, while the file has a user with the keys in use and those are not revoked.

**Cost.** An app's users must move to new keys together.

**Test.** `AppsOfAGatewayTest.anAppsSecondKeyIsTurnedAwayUntilNoUserHasTheFirst`.
