# OPS-303: the live audit says SOUND while a whole group is down

- **What happens.** All four nodes of group 1 are killed. `tally audit` says "SOUND" and "all copies are the same", exits 0, and does not mention that group, whose copies of the governance log it never read. This was a lead of proofs.md.
- **It takes** a group that hosts no topic which the auditor may read.
- **Promise.** E6, and evidence.md's "A member that is away ... is a problem".
- **Cause.** `AuditCommand.auditMembers` reads the governance log only in group 0 (`AuditedLog.java:20`).
- **Likely fix.** Compare the copies of the governance log in every group. At least ask each node, and list what was not audited.
- **Runs.** The exploring run and the script both showed it on e5fc271fd. The control passed.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
