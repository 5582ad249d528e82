# NEW-KAFKA-43: a receipt that was read without a quorum was not marked

**How it showed.** A tester of the clients found it by reading. Records of `__receipts.TOPIC` never had the header `tallystick.possibly-stale`, although a recovery may have given their messages up.

**Cause.** Only the code for ordinary records added it.

**Fix.** Both get their headers in one place.

**Test.** `ReceiptsFromOneMemberTest`, which fails without the fix.

**Cost.** None.
