# CORE-202: one app froze every node with forged recovery records

**Found by.** A model that tested the core and had not written it.

**How it showed.** After 100 changes of the roster and one slice of 4,000 unsigned records, a publish took 37 s and a restart 53 s.

**Cause.** Each record rebuilt the roster of every epoch before its approvals were counted. A forged charter cost a signature check for each change of a holder.

**Fix.** No other record depends on whether a recovery is listed, so `RecoveryLog` judges a record only when its plan is asked for. `SeatHistory.epochsSignedBy` tries no key twice. A logged charter and a peer's recovery are checked under the present keys first. No verdict changes. Counting the approvals first would not have been enough, since a forger can add approvals.

`recover list`, `recover record` and audits judge every record, and a forgery cost them a check for each key that a seat has had. Now retired keys are tried only for the first eight records that need them from each member's authority, and for eight from its apps. Any other record costs one check for each approval at most.
A node also takes only ten slices with a charter a second from each member's apps, and ten from its authority, since a forged one costs the same search on a network thread.

**Cost.** A true record by retired keys is not listed if its own sender has logged eight such before, at any level. Any other member can record it.

**Tests.** `ForgedRecordsTest` and `UntaggedSlicesTest#norCanTheyHaveMoreThanAFewForgedChartersChecked`.
