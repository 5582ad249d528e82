# CORE-205: one app's status queries made other members' reads fail

**Found by.** A model that tested the core and had not written it.

**How it showed.** An app held 2,000 connections to each of two nodes with 6,000 partitions, with a status query open on each. Another member's `subscribe --group` failed with "Too few members answered".

**Cause.** Each query was a task on the replica's thread, which listed all views. The answers that count towards a quorum waited in the same inbox.

**Fix.** `StatusAnswers` answers all that wait in a shard from one such task. A query that comes meanwhile waits for the next, so no answer is older than its question, as one from a timed snapshot would be.

**Test.** `manyConnectionsStatusQueriesAreOneTaskForTheReplica` in `ServingBoundsTest`.
