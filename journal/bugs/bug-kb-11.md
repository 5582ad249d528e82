# KB-11: a lost change of the roster still verifies (open)

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** Every copy of a change of the roster, or of a charter, is lost, and the members go back to the epoch of their backups. The lost proof still verifies, so that epoch or group number has two meanings. If they admit the same authority key again under another name, its receipts can bear either.

**Why the lost proof cannot be withdrawn.** A receipt is checked offline, from the founding roster and the file alone. Take one that was made and verified before the loss. Afterwards it is the same bytes, and the verifier has the same roster, so it gives the same verdict. No later decision, such as one that voids keys, reaches that verifier.

The new branch could only avoid the lost one's numbers and keys. But `sign` refuses to lose a change that any roster, disk or store shows it, so in this case nothing that the nodes and the tools have knows them. They are in the state of an exchange in which the change never happened, and there the same admission is right and must pass.

**What was weighed,** on paper. An authority could note each key and name that it approves, beside its key. That file is newer than the backups, like all that was lost, and apps that vote through the library have none. It would narrow the case and not close it.

**A fix that was not built.** A model that checked this argument found that it covers only receipts from before the loss. A credential names its member by seat, so a later receipt verifies with either branch's change. Signing the member's name into credentials would end that. It changes their format and both verifiers.

**What holds.** Both names were given to the holder of that one key by a quorum, so no receipt names a party that did not publish. A verifier with the latest roster goes by its own epochs, whatever the file brings.

**Test.** `LostChangeTest`, marked as expected to fail. It shows the two rosters, and checks no receipt.
