# PROOF-301: a `WHOLE` period held the messages of a branch that a recovery had given up

**Found by** a model that had not written the code, on real processes.

**How it showed.** Five payments were lost in a recovery, and five others took their offsets. The holder of a period from afterwards replaced its part by an export from before. Both verifiers exited 0, and the table had the five lost payments. A period that had lost payments to a recovery also said nothing of that.

**Cause.** Exports were matched to the proof by partition and offsets alone. A lost batch keeps its certificate.

**Fix.** A period of version 2 has `Terms`, which the nodes' words cover. They hold the hash of the batch with each partition's last message, and an export counts only if it has that batch. One hash binds all before it, so one export must hold a partition's whole part.
They also say whether a recovery may have cut into the period. A recovery bears no date, so `RecoveryCut` says yes unless the signed bases show otherwise. It can say yes for a quiet topic long after a recovery.
A file of version 1 is bound where its end happens to be that batch. Its verdict always has a `NOTE` on what it cannot show.

| Option | Why it lost or won |
|---|---|
| Bind the header that ends the period. | That is often a later checkpoint, which no export holds. |
| Let the nodes sign their hashes and their recovery's number. | It is the only way to bind the file's *maker* too. It needs a new question in the client protocol, and was not built. |
| **Let the words cover hashes that the maker states.** | It won. It needs no change in a node, so it works beside nodes of the last release. |

**What is left.** A reader that writes a proof by hand can still name a lost branch, if that is at least as high as the log, and can leave out the mark of the recovery. The nodes sign whatever subject they are given.

**Tests.** `HandoverTest.anExportOfALostBranchDoesNotStandInForAPart`, `RecoveryCutTest`, and the vectors `altered-hash`, `altered-flag` and `passed-off-as-version-1`.

**Cost.** 32 bytes for each partition with messages, and one more look-up where its last batch is not the end. Verifiers of the last release cannot read version 2.
