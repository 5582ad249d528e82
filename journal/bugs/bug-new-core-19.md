# NEW-CORE-19: a plan hid a loss that a receipt proved

**How it showed.** In a test, written after reading the fix of [NEW-CORE-8](bug-new-core-8.md). One leaked key completed a lock on a longer rival of an acknowledged batch. The folder held the receipt for that batch. The plan kept the rival, and recorded no loss.

**Cause.** A receipt showed a loss only if it outranked the base.

**Fix.** A receipt whose certificate stands alone refutes a lock as a reported head does. So the plan records the loss, or keeps the true lock if a report has it, and the authorities need not choose.

**Test.** `LockWithARetiredKeyTest#aReceiptThatContradictsItShowsALoss` and `#andTellsItFromTheTrueLock`. Both failed before the fix.

**Cost.** None.

**Second reading.** By reading, a receipt refutes only a lock of its own recovery's views, and one whose view may be forged refutes none. Nothing was found.
