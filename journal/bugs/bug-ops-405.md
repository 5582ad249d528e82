# OPS-405: without its inventory, a recovery passed over topics in a store

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One bit of the object `inventory` rotted. A recovery then kept none of the 100 messages of a topic that was newer than the backups, and said nothing.

**Cause.** That object alone said which partitions to search, and a store of level 2 has none.

**Fix.** The partitions come from a listing of the store's folders, and the inventory is gone. Only the last recovery is still stored. If segments name a later one, the command says so.

**Cost and limits.** A store of level 2 holds the governance log only up to the last change of the roster. Topics that were created since both that and the backups are named, but cannot be kept unless some member holds their creation.

**Test.** `ColdFolderTest.aRecoveryFindsAPartitionByItsSegmentsAlone`.
