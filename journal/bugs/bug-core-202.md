# CORE-202: one app froze every node with forged recovery records

**Found by.** A model that tested the core and had not written it.

**How it showed.** After 100 changes of the roster and one slice of 4,000 unsigned records, a publish took 37 s and a restart 53 s.

**Cause.** Each record rebuilt the roster of every epoch before its approvals were counted. A forged charter cost a signature check for each change of a holder.

**Fix.** No other record depends on whether a recovery is listed, so `RecoveryLog` judges a record only when its plan is asked for. `SeatHistory.epochsSignedBy` tries no key twice. A logged charter and a peer's recovery are checked under the present keys first. No verdict changes. Counting the approvals first would not have been enough, since a forger can add approvals.

**What remains.** `recover list` and audits judge every record, and a node that has enacted a recovery judges those of that number, once for each start. A forged one then costs a check for each key of the signing seat that has had the fewest. So does a slice with an overlong forged charter, on a network thread.

**Test.** `ForgedRecordsTest`.
