# KB-11: after a lost change of the roster, a receipt could bear either of two names

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** Every copy of a change of the roster, or of a charter, is lost, and the members go back to the epoch of their backups. The lost proof still verifies, so that epoch or group number has two meanings. If they admit the same authority key again under another name, its receipts could bear either.

**Why the lost proof cannot be withdrawn.** A receipt is checked offline, from the founding roster and the file alone. Take one that was made and verified before the loss. Afterwards it is the same bytes, and the verifier has the same roster, so it gives the same verdict. No later decision, such as one that voids keys, reaches that verifier.

The new branch could only avoid the lost one's numbers and keys. But `sign` refuses to lose a change that any roster, disk or store shows it, so in this case nothing that the nodes and the tools have knows them. They are in the state of an exchange in which the change never happened, and there the same admission is right and must pass.

**What was weighed,** on paper. An authority could note each key and name that it approves, beside its key. That file is newer than the backups, like all that was lost, and apps that vote through the library have none. It would narrow the case and not close it.

**Fix.** A model that checked this argument found that it covers only receipts from before the loss. A credential named its member by seat, so a receipt verified with either branch's change.
A key that comes in at level 3 now signs its member's name into each credential, and so a receipt verifies only with a change that gives that name. All three verifiers know the form.

Credentials without a name stay valid, since released ones must. Only the key's holder can make one, and both names were its own.

**Limit.** A lost epoch or charter still verifies, as a lost message's receipt does, by the argument above. That shows no wrong name or topic unless a quorum of a lost charter's node keys leaks.

**Cost.** A second form of signature, and a second check for each such key if a credential is false.

**Test.** The vector `credential-under-a-lost-name`, in `VectorsTest` and in both other verifiers. It replaces `LostChangeTest`, which checked no receipt, so that no fix could make it pass.
