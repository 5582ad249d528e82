# What identifies a publisher

**Both keys are in the ID.** Followers check a tag under a key derived by X25519, not the signature. If the ID held only
the signing key, the app's own member could issue a second credential with that signing key and its own X25519 key, make
valid tags, and as leader forge the app's messages. So the ID holds both.

**The ID travels in every slice**, about 80 bytes, and the credential's signature and the tags beside it until the slice
is ordered. Registering each publisher once per partition would be smaller, but a follower could then need state that it
lacks in order to judge a proposal, and a subscriber could not name the publisher from one batch. The cache of checked
credentials is keyed by the signature too: keyed by the ID alone, a leader with a warm cache would accept a bad credential
that cold followers reject, and be deposed for it.

**Sessions.** After an app restarts, a liar may still hold its earlier, unlogged slices, and can slip one in between two
new ones. The new slice then has to be renumbered, behind a later one that was already logged, which breaks the
publisher's order. Asking members for the next sequence number does not help, since the old slice is not logged yet. So a
slice carries a session, and the log takes none below the publisher's last. It costs 8 bytes.
