# REC-7: an honest report from an old backup was called invalid

**How it showed.** Three members restored backups from before three or more changes of keys, and reported at once. Their reports were rejected, which left too few for a recovery.

**Cause.** The only anchor in such a folder is as old as its head, so the head is not conclusive. One such head voided the whole report.

**Fix.** A claim that fails only for its age is left out, and the rest of the report counts. If the plan keeps less than that claim, `sign` names the member, so nothing is given up in silence.

**Siblings.** A supplied range that fails only for its age is passed over too, by `sign` and by `enact`. It used to end the reading of its file.

**Test.** `OldBackupsInARecoveryTest`.

**Cost.** None.

**Second reading.** By reading, a claim that is left out cannot pass unnamed. But such backups lack the rekey checkpoints, which let retired keys back in: see [NEW-CORE-4](bug-new-core-4.md).
