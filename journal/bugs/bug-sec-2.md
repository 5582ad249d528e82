# SEC-2: a link in the recovery folder made `tally recover` overwrite the member's private keys

**How it showed.** A rival left a symbolic link named `MEMBER.approval.draft` or `MEMBER.report.draft` in the folder. `sign` or `report` wrote through it, over `authority.key` or `node.key`, and exited 0.

**Cause.** `RecoveryFolder.write` opened a predictable name in an untrusted folder, following links.

**Fix.** It deletes whatever has the draft's name, and opens it with `CREATE_NEW`, which fails if anything has appeared there since. The final rename replaces a link and does not follow it.

**Siblings.** `supply` writes through the same method. Hard links and pipes of that name go the same way.

**Test.** `UntrustedRecoveryFolderTest`, on real processes.

**Cost.** None.

**Second reading.** By reading, no other write goes to the folder, and reads take regular files only. A huge receipt there is [NEW-OPERATOR-2](bug-new-operator-2.md).
