# NEW-CLIENT-5: after a loss, one liar made a register read return another app's message

**How it showed.** A recovery had lost a publisher's last message, and another app's had taken its offset. One member went on showing the lost proof. `lastOf`, on which registers, saved positions and the gateway's claim rest,
returned the other app's message. `nextSequence` gave the lost number, at which the log takes nothing.

**Cause.** The highest proof among a quorum's answers won, and a lost batch keeps its certificate.

**Fix.** If f + 1 members name a recovery that came after that proof, the client asks what it kept, and sets aside the proofs that it gave up.

An app that may not read the topic is not told what was kept. It sets aside a proof from before the recovery unless f + 1 members show that slice or a later one.

**Siblings.** A publisher believed lost proofs too, which was [NEW-CLIENT-7](bug-new-client-7.md).

**Test.** `LastWriteAfterALossTest`.

**Cost.** Every answer's proof is checked, not only a higher one. After a recovery, such a read takes one more question to the members, until that publisher has written again.

**Second reading.** By reading only, a proof is set aside only on the word of f + 1 members, so liars cannot bring back an older write. Nothing was found beyond what remains.
