# KB-2: a recovery after changes of keys lost what the stores held

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** With three or more node keys changed since the backups, only retired keys vouched for them, and the way back to the old roster lost trimmed partitions.

**Cause.** The batches that the present keys had certified lay only in the stores, beyond the backups.

**Fix.** That of [KB-3](bug-kb-3.md). The folder now ends under the present keys, and its checkpoint anchors the rest.

**Cost and limits.** It helps only once the partition has uploaded something since the changes. For an idle partition that takes up to a day by default.

**Test.** `BackupWithColdHistoryTest.allIsKeptThoughMostKeysHaveChangedSinceTheBackups`.
