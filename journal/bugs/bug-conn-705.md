# CONN-705: the admin client counted a lag from a lost offset

**Who found it.** A model that tested the gateway through recoveries and had not written it.

**How it showed.** A stopped group had 50 new records to read after a loss, and its lag was 0.

**Cause.** Only a request that named its partitions was set back.

**Fix.** One for all of a group's offsets is too.

**Tests.** `OffsetsAcrossGroupsTest#aMemberThatRunsThroughALossIsSentBackToTheRecordsThatItHasPassed`.

**Cost.** None.
