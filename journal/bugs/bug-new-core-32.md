# NEW-CORE-32: an honest node served a false anchor, and passed for a liar

**How it showed.** The [sixth reading of the core](../checks/the-sixth-reading-of-the-core.md) found it, and a test showed it. A partition's last checkpoint had been certified in two views. With three leaked keys, liars named the later view for the first batch, and showed that to a node which was behind.
The node then got the checkpoint with the earlier view's certificate. It served the first batch with an anchor that no verifier takes, and its whole supply to a recovery counted as false from there on.

**Cause.** A node stores a certificate without its anchor, and adds its latest checkpoint when it serves it. It did not check that this checkpoint's view is as late as the certificate's.

**Fix.** `Anchors` adds none that would be false, so the proof is merely too old. The node then has a checkpoint made that will do: see [NEW-CORE-33](bug-new-core-33.md).

**Sibling.** After a jump the latest checkpoint is a peer's, and may have come with an anchor of its own. To make an anchor of that threw an exception. It is passed over too.

**Tests.** `ServedForgedViewTest#whatThatMemberSuppliesToARecoveryIsNotFalse` and `#aCheckpointThatCameWithAnAnchorIsNotUsedForOne`, which fail without the fix.

**Cost.** None.
