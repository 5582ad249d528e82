# REC-9: `tally audit FOLDER` called a sound folder NOT SOUND

**How it showed.** The folder of a node that had been set up with an updated roster failed an audit under the founding roster.

**Cause.** The audit takes the proofs of changes from `roster.json` in the data folder. A node wrote that only when it learned of a new epoch while running.

**Fix.** A node writes it when it opens its folder, if its roster is the later one.

**Siblings.** `tally recover` does the same, since `enact` stores batches of later epochs before the node has ever run.

**Test.** `AuditOfARebuiltFolderTest`, on real processes.

**Cost.** None.

**Second reading.** By reading, the file is written only after the store has accepted the folder, and never with an earlier epoch. Nothing was found.
