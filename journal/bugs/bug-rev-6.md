# REV-6: a partition that moved skipped the warning of a revoked key

**Who found it.** A model that reviewed the design. Another showed it on real processes.

**How it showed.** A thief moved a position and was revoked. A standby took the partition over, and skipped 100 messages with no warning.

**Cause.** Taking a partition up was a second way to resume, which only loaded the positions.

**Fix.** It is now the [one way to resume](../one-way-to-resume.md).

**Tests.** `LastingPositionsTest#aStandbyHearsOfSuchAPositionWhenThePartitionComesToIt`.

**Cost.** Taking partitions up reads the positions once more.
