# NEW-CORE-23: a node that enacted late stored a certificate with a forged view, and did not abstain

**How it showed.** In a test, written after reading the fix of [NEW-CORE-12](bug-new-core-12.md). A node enacted a recovery only after the others had gone on, and had changed three keys. With the leaked keys, a liar supplied the new log's first batch
in the present view. `enact` stored that certificate, which makes it the node's lock. By reading, the node would start that view from it at a restart, and could then prepare a rival of a committed batch. The test goes only as far as what is stored.

**Cause.** Only a running replica abstains up to an anchor. `enact` also stores certificates, and asked only whether the recovery had given them up.

**Fix.** `enact` passes over a certificate that is from the recovery's own views or a later one's, by itself or by the anchor on which it rests. No base needs one, since the plan was made before any existed.

**Test.** `ForgedViewsTest#aNodeThatEnactsLateStoresNothingFromThatRecoverysOwnViews`, which failed before the fix.

**Cost.** A node fetches such batches once it runs.
