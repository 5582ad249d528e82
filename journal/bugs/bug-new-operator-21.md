# NEW-OPERATOR-21: `tally keys encrypt` left a linked key in the clear, and closed a service's key to it

**How it showed.** A tester of the operator's tools found both on real processes, with no fault. For a key behind a symbolic link the command said "Encrypted", and the real file still held the secret.
And run as root, as the guide's layout for a service requires, it made the key root's. The node then failed at its next start.

**Cause.** `AtomicFile.write` renamed a new file over the name that it was given.

**Fix.** A file that exists is replaced where it really lies, and keeps its owner and group. A draft that cannot be finished is deleted.

**Siblings.** `roster update`, `anchor` and the gateway's file of users write through the same method. The recovery folder does not, and still follows no link ([SEC-2](bug-sec-2.md)).

**Test.** `EncryptedKeysTest#aKeyBehindALinkIsEncryptedWhereItLies`, and `#aKeyThatRootEncryptsKeepsItsOwner`, which runs only as root. Both failed before.

**Cost.** A link into a folder that cannot be written now gives an error.
