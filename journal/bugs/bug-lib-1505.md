# LIB-1505: a new group's lag counted records that had expired before it began

**Who found it.** A model that tested the fix of [OPS-1111](bug-ops-1111.md) and had not written it. No release had this.

**How it showed.** A new Kafka group with `earliest` had a lag of 100 in a topic whose 100 records had all expired.

**Cause.** `LagMeter` took offset 0 for the start of a partition without a position.

**Fix.** It takes no offset there below the partition's present start.

**Test.** `ResumedOffsetsTest#butNotTheRecordsThatHadExpiredThere`.

**Cost.** None.
