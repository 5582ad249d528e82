# CORE-702: a running node made a restored folder pass for the latest

**Found by** a model that tested the core and had not written it.

**How it showed.** All members restored their backups under running nodes, and then killed those. None noticed the restore, and ten acknowledged offsets went to other messages.

**Cause.** Every 2 s a node wrote its count into whichever folder lay at the path, without reading it.

**Fix.** It reads the count first. If that is lower or missing, the node writes nothing more and stops.

**Cost.** One small read every 2 s.

**Test.** `RollbackMarkTest.soHasOneThatWasRestoredUnderItsRunningNode`.
