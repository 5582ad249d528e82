# REV-303: `anchor` reported success for a stamp that a recovery had lost

**Found by** a model that had not written the code, on real processes.

**How it showed.** A recovery lost a receipt's stamp, and kept its message. `tally anchor` exited 0 until the second change of keys. By then the message had expired, and nothing could renew the receipt.

**Cause.** A stamp counted as long as its certificate passed, and a lost batch keeps its certificate. One of the present epoch was not even asked about.

**Fix.** `AnchorFetcher.governanceFrom` has a quorum confirm the governance log's head and recovery, fetches the batch at the stamp's height, and compares the hashes. A file whose stamp is not there is treated as one that was never stamped, and the command says so. A stamp is renewed from the range that the log serves, so it also outlasts the loss of later batches in its old range.

**Options.** The recoveries' bases alone cannot decide for a batch at a doubted height, nor for a stamp that thieves have made. A checkpoint's history cannot for a stamp that no checkpoint covers yet. The governance log is never trimmed, so the batch itself can always be had.

**What remains.** If the stamp is lost, and the file rests on retired keys and its messages have expired, the command exits 1 and leaves the file. No verifier would count a new stamp for it.

**Tests.** `UnprovenFilesTest.aStampThatARecoveryHasLostIsLoggedAgainAndOneThatItHasKeptStays`, and `AnchorFetcherTest`.

**Cost.** One fetch for each distinct stamp in each run.
