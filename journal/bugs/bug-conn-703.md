# CONN-703: a monitor's question let a member commit a lost offset

**Who found it.** A model that tested the gateway through recoveries and had not written it.

**How it showed.** A member ran through a loss, a monitor asked for the group's offsets, and the group skipped the new records.

**Cause.** Any such question was taken to show that the group had been set back.

**Fix.** For a member, only one on its own connection counts.

**Tests.** `OffsetsAcrossGroupsTest#aMemberThatRunsThroughALossIsSentBackToTheRecordsThatItHasPassed`, whose member seeks so that it checks no epoch.

**Cost.** A member that reconnects before its first commit after a loss is sent back once more.
