# NEW-CLIENT-29: an export or an audit took lost batches for the log

**How it showed.** In a test, written by a developer for a caveat of the threat model, and on real processes by a tester of the operator's commands. After a recovery with a loss, the member that was asked first went on serving the lost batches. `tally export` wrote them to a file that verifies, and reported nothing.
With a lost checkpoint, that member could also have kept messages left out as expired. An audit blamed the honest members for being behind.

**Cause.** `Auditor` took the highest head that any member proved, and ignored what the members said that the recovery had kept.

**Fix.** It takes that from f + 1 members' answers about the head. A member that shows a lost head, range or checkpoint is named and passed over. An export does not end at a certificate that is in doubt. If the members do not agree on the last recovery, the report says so.
An audit still reads a lost branch, since the f + 1 liars of a fork could otherwise hide it behind a recovery that they make up. The first form of this fix did not, which another developer saw.

**Test.** `ExportAfterALossTest`.

**Cost.** None. A file that was exported before the loss still verifies, as a receipt does.
