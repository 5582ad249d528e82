# NEW-CORE-73: a node that lacks a decision serves a reader whose right it has ended

**How it showed.** A tester of the core saw it on real processes, in the state of [NEW-CORE-70](bug-new-core-70.md). A restored node served a new message to an app that had been taken off the list of readers before the failure.
That message can no longer be logged there. But catching up brings a topic's certified batches whether or not the node has the governance height that they name, so any node that lags in the governance log can still do the same.

**Cause.** A node judges a reader by its own copy of the governance log (`Permissions`).

**Fix.** A node [shows no batch](../confirming-a-revocation.md) that names a governance height which it lacks, nor its header. It still serves all before that batch, which P5 allows as stale.

**Test.** `ReadsThatOutliveTheRightTest`.
