# OPS-1003: rot in a journal made a recovery erase all later messages, and show no loss

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One member had the only copy of 300 acknowledged messages. One bit of its journal had rotted before them, in a message that all backups held. Its `report` exited 0 and erased them, and `sign` showed no loss.

**Cause.** Any opening of the store cut the journal at the first bad frame. That assumed that peers hold the rest. Nothing ever read the files that were set aside.

**Fix.** The store first copies the damaged segment aside, and keeps a damaged state file too. So a node that a service manager has restarted destroys nothing either.
A recovery searches all such files for batches and proofs at every byte (`Sieve`), and takes those that a quorum's signatures vouch for. What continues a log goes back into it. What lies beyond a gap is reported and supplied like stranded cold history, and so is a last lock. If nobody bridges the gap, it is a `LOSS`, and can be rescued.

**What else was weighed.** To replay past the bad frame would give a running node a state that it never was in. A replay would also misnumber the apps, which get their numbers in the order of the certificates. So each number is found anew, by a slice's signature.

**Cost and limits.** A start after rot needs room for one more segment. A batch cannot be read if the damage took the only record that spells its app out, and [no other member](bug-store-1301.md) knows the app. That is shown as a `LOSS`. Rot in the very last frame still looks like a torn write.

**Test.** `RecoveryFromARottenDiskTest#allThatFollowsRotInTheJournalIsKept` and `aGapInTheJournalIsShownAsALoss`. `SetAsideTest`.
