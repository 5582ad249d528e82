# NEW-CORE-34: a node anchored kept batches in a checkpoint that a recovery had lost

**How it showed.** A review of the fixes of [NEW-CORE-31](bug-new-core-31.md) and [NEW-CORE-32](bug-new-core-32.md) found it, and a test of `Anchors` showed it. A node has jumped on the word of a checkpoint that a recovery then loses, and three keys are changed.
Once the new log is as long as the lost one, the node served old batches with an anchor that was false. So it passed for a liar, and by reading its supply to a later recovery ended there.

**Cause.** The lost checkpoint stays the store's latest until the new log has been trimmed as far. The path was computed from the new log, and nobody compared the two.

**Fix.** An anchor is added only if its path leads to the checkpoint's root. Without one the proof is merely too old, and readers turn to a node that has not jumped.

**Test.** `ServedForgedViewTest#norIsOneOfAnotherBranch`, which fails without the fix.

**Cost.** A few hashes for each anchor that is served.
