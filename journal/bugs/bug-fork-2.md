# FORK-2: one retired key that leaked after its change was complete forked the log

**How it showed.** Three honest members certified another chain in place of an acknowledged message. It took two liars, one lost disk, two members that were down during a rotation, and the leaked old key.

**Cause.** A node honoured retired keys in a lock as soon as it was current, on the argument that one of the q − 1 peers that made it so is honest and past the rekey checkpoint.
That peer may have lost its disk. It, the two that were down and the liars then made each other current, and the leaked key was the fifth PREPARE of a lock that outranked the true chain.

**Fix.** `Core.honours` also demands that the node has not forgotten the partition, and has certified all that q − 1 peers *who remember their votes* have announced there.
By the fix of [CON-1](bug-con-1.md) a peer that has rejoined has the checkpoint again.

**Sibling.** A `LockChain` of ATTESTs certifies its batches, and nobody asked whether it was conclusive. The inspector now refuses one with f or fewer keys in use, as outdated.

**Tests.** `ForgottenRekeyTest`, for both. The fix of CON-1 alone ends the fork in that test, but honest members still take the forged lock, so a further case looks for that. The planted bugs `retired-keys-honoured-when-current` and `retired-keys-certify-a-lock` are the old code.

**Cost.** During a change of keys, a view that rests on the retired key starts at a node only while q − 1 of its peers say that they may vote. Without those no batch could be certified anyway,
unless some only say so because they are catching up or about to stop. Locks without a retired key are not affected.

**Second reading.** By reading, the rule holds where a peer loses an unsynced rekey certificate, because the honest attesters keep their commits. It did not hold after a recovery that lost the checkpoint, as a test showed: see [NEW-CORE-4](bug-new-core-4.md).
