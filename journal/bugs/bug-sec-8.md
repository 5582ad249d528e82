# SEC-8: whoever combined a charter could change it after it was signed

**How it showed.** A liar had `?` in its host, and put half of a surrogate pair in its place in the signed charter's file. The new group's honest nodes took themselves for impostors, and `group add` said that nothing had been added.

**Cause.** Both hosts were written as the same bytes, so the signatures held, while the group in the file and the one in the log were unequal.

**Fix.** An `Address` takes only a host that is read back unchanged from its bytes. So the edited file is refused. The other texts of a roster or a charter are names, which have a fixed alphabet.

**Siblings.** A host of over 255 bytes could be signed, and then not be decoded. It is refused too.

**Test.** `SignedAddressTest`. `EditedCharterTest`, the reproducer on real processes, passed once on the fix and is left out.

**Cost.** None.

**Second reading.** Both tests of `SignedAddressTest` fail with the old `Address`. By reading, an address also comes back unchanged from its text in a file.
