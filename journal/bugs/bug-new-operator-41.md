# NEW-OPERATOR-41: the guide had restored nodes started before they reported, and `sign` missed the loss that followed

**How it showed.** A tester of the operator's tools found it on real processes. All members restored their backups and, as the guide said, started their nodes before reporting. Publishing resumed, and an acknowledged offset went to another message.
In a later recovery `sign` showed no loss, though the lost message's receipt was in its folder.

**Cause.** A node learns of its rollback only from a peer that remembers more, and the guide did not say so. The planner took every receipt that does not outrank the base for one of an ancestor.

**Fix.** The guide now has restored and empty folders report, which halts them, before their first start, unless f + 1 members still run on their own disks.
The planner compares each receipt with all the certified headers that it has of the base's recovery: the heads, the last of each supply, and the other receipts. A rival of its batch or of its parent is a loss, and `sign` prints it as one.

**Test.** `ReceiptOfARolledBackLogTest`. Three of its cases fail without the fix, and two check that no loss is made up.

**Cost and limits.** The nodes still cannot see a rollback that nobody remembers, as the threat model says. `sign` works offline, without the log, so it cannot judge a receipt further below the base unless another receipt contradicts it. The guide says how to check those.
