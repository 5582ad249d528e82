# CORE-202: one app froze every node with forged recovery records

**Found by.** A model that tested the core and had not written it.

**How it showed.** After 100 changes of the roster and one slice of 4,000 unsigned records, a publish took 37 s and a restart 53 s.

**Cause.** Each record rebuilt the roster of every epoch before its approvals were counted. A forged charter cost a signature check for each change of a holder.

**Fix.** No other record depends on whether a recovery is listed, so `RecoveryLog` judges a record only when its plan is asked for. `SeatHistory.epochsSignedBy` tries no key twice. A logged charter and a peer's recovery are checked under the present keys first. No verdict changes. Counting the approvals first would not have been enough, since a forger can add approvals.

A node that has enacted a recovery looks for its record at each start. It tries the keys of each record's own time, and retired ones only for the first 16 records that fail that. A true record by retired keys behind more forgeries is still listed, but `tally status` goes on asking for it.

**What remains.** `recover list`, `recover record` and audits judge every record that they show. A forged one then costs a check for each key of the signing seat that has had the fewest. So does a slice with an overlong forged charter, on a network thread, and that is never logged.

**Test.** `ForgedRecordsTest`.
