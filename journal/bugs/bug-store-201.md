# STORE-201: one store that was down stopped saved positions

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** With f members out and one other member's store down, a quorum certified. Yet a group could not go on from a position that had left the disks.

**Cause.** A last write takes a quorum's answers, and each member read its batch to answer.

**Fix.** If too few answer, the client asks every member for the publisher's row in the latest checkpoint, which never leaves the disk. A member gives it only if the publisher has logged nothing since. It counts if another member has proved a slice that reaches as far. To keep every row's last batch on the disk was rejected, since idle publishers could then pin any amount of it.

**Cost and limits.** One more round of questions where the first has failed. It uses a query that earlier releases answer with no proof for a named ID, so both can be mixed.

**Test.** `StoreOutageTest`.

**What failed.** The row first came in a FinalSequence. Seed 32000059, with `--cold --recoveries`, showed that a false refusal has a client ask that of a named ID too. It then took every honest member for a liar. Released clients do the same, so the row comes in a message that they ignore.
