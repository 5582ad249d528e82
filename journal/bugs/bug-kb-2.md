# KB-2: a recovery after changes of keys lost what the stores held

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** With three or more node keys changed since the backups, only retired keys vouched for them, and the way back to the old roster lost trimmed partitions.

**Cause.** The batches that the present keys had certified lay only in the stores, beyond the backups.

**Fix.** That of [KB-3](bug-kb-3.md). The folder now ends under the present keys, and its checkpoint anchors the rest. That alone left an idle partition open to the loss for up to a day, since a tiny segment waits so long. So the first batch of a new epoch is now uploaded at once.

**Cost and limits.** One small object for each partition at each change of the roster. A store that was down during all those changes has only what retired keys vouch for, and no plan can tell that from a forgery.

**Test.** `BackupWithColdHistoryTest.allIsKeptThoughMostKeysHaveChangedSinceTheBackups` and the one after it.
