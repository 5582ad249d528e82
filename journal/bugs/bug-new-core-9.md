# NEW-CORE-9: retired keys could vouch for a batch of a later epoch

**How it showed.** In a test vector, written after reading the fix of [NEW-CORE-6](bug-new-core-6.md). A receipt's batch stated epoch 3, and was followed by a header of epoch 0, which that epoch's keys certified.
It verified, though some of those keys had been retired by epoch 3. With a quorum of retired keys, thieves could so have made a receipt, marked as not conclusive, for a slice that a later member's app had signed and that was never logged.

**Cause.** A certificate's keys are judged by the last header's epoch. A slice's epoch used to follow from its governance height, which never falls along a chain. Since that fix it is the one in its own header, which nothing checked.

**Fix.** Both verifiers refuse headers or batches under one certificate along which the epoch falls. A true chain has none, because no recovery may lose a change of the roster.

**Test.** The vector `epoch-falls`, in `VectorsTest` and `SecondVerifierTest`. The Java verifier accepted it before the fix.

**Cost.** One more rule in the format of receipts and exports.

**Second reading.** By reading only, of the Java verifier. A new batch's epoch is that of a governance height that never falls, and a later roster can only raise it, so no true chain is refused. Where the epoch falls from one certificate to the next, each is still judged by its own epoch's keys. Nothing was found.
