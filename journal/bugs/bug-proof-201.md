# PROOF-201: after one member's restart, an exact stretch could not be exported

**Found by** a model that tested receipts and audits on real processes and had not written them.

**How it showed.** An export of 10 messages asked for consent to disclose 180 more.

**Cause.** A node that has caught up keeps one certificate for a whole range, and the export took whatever the first member served.

**Fix.** If a range goes past the last wanted batch, the other members are asked for that part, and the shortest proof of the same batch is written.

**Tests.** `TrickledAuditTest#anExportEndsAtTheNearestCertificateThatAnyMemberHas`.

**Cost.** Such an export fetches its last range more than once.
