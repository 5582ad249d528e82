# CORE-203: one credential took all of its member's publisher IDs in a partition

**Found by.** A model that tested the core and had not written it.

**How it showed.** It took 4,096 named IDs and 4,096 app-wide ones, and the member's other apps were refused.

**Cause.** An app-wide row has no signer, so it counted as a second credential's.

**Fix.** From level 3 on, `RowBudget` counts a name's app-wide rows for each of its keys. Those rows outlast the revocation of a key, so that alone would have let a thief shut out the app's next key. They may therefore take only seven eighths of a credential's half.

**Cost.** An app can have an eighth fewer app-wide IDs in a partition.

**Test.** `PublisherLimitsTest.oneCredentialGetsHalfOfItsMembersRowsHoweverManyAreAppWide`.
