# OPS-202: the upgrade from level 1 stopped a group whose old key was revoked

**Who found it.** A model that tested the upgrade and had not written it.

**How it showed.** The group had committed 30 under its new key before the old one was revoked. After the upgrade it was refused the old key's 10.

**Cause.** That of [OPS-201](bug-ops-201.md).

**Fix.** A revoked key's position counts only in a partition where no valid key has one.

**Tests.** `LastingPositionsTest#ofSeveralPositionsFromLevelOneARevokedKeysCountsOnlyWhereItIsAlone`. It had demanded the old behaviour.

**Cost.** An app with several keys of level 1 asks the governance log once more.
