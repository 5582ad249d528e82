# SEC-3: audit and export took the governance log for a topic's

Also LIB-5.

**How it showed.** One member answered questions about a topic with true batches of the governance log. An export then held those, and an audit called the six honest members short, or reported a fork.

**Cause.** The auditor left it to its `Verifier` to refuse other partitions, and that takes the governance log from anybody.

**Fix.** `AuditedLog.checkHolds` is applied to every head, range and checkpoint, of live members and of a folder.

**Test.** `AuditOfAnotherLogTest`. Two more reproducers, `GovernanceAsAnotherLogTest` and `ExportFromALiarTest` on real nodes, passed once on the fix and were not kept.

**Cost.** None.

**Second reading.** By reading, heads, ranges and trim checkpoints all pass `checkHolds` before they are used. Nothing was found.
