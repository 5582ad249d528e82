# STRESS-202: one wide consumer stopped all groups and idempotent producers of its app

**Found by** a model that tested limits on real processes and had not written the code.

**How it showed.** With members 50 ms away, a consumer of 6,000 partitions made the gateway's claim fail for good, and its heap grew by 2 MiB a second.

**Cause.** A query gave up 2 s after its first answer, while its other questions were still unsent. The gateway asked again, and the claim's check waited in the same queue.

**Fix.** It is all in the library, so it covers every caller.

- Questions go with their query ([STRESS-201](bug-stress-201.md)).
- A member's 2 s start when its question is sent, as long as it is answering those ahead and can still make up a quorum.
- A link's queue has a line for each topic, and they take turns.
- At most two rounds for one partition's extent are under way. Further callers share the next.

**What else was considered.** A bound on the queries under way. Without a quorum each of them takes 2 s, so the marked answers for 6,000 partitions would have taken minutes. A fixed priority for registers would have left all other topics behind the wide one.

**Tests.** `ManyQuestionsTest`.

**Cost.** A wide query now takes as long as its questions need, about 10 s for 6,000 partitions at 50 ms. A question about the same topic waits for that.
