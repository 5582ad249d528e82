# KC-24: Streams' own topics fill their member's share. It is open

**Found by** a model that read the documents and the code.

**Cause.** A compacted topic keeps every record, and `DeleteRecords` is refused.

**What was weighed.** Nothing was built. Compaction that frees space is a new feature of the certified log. To honour `DeleteRecords` would let one member drop history alone, which the exchange exists to prevent.

**Test.** `GatewayTopicsTest` has its marked test.
