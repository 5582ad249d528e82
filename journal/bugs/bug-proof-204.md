# PROOF-204: commands printed direction marks and invisible characters as they were

**Found by** a model that tested receipts and audits on real processes and had not written them.

**How it showed.** With two U+200F, `Pay 100 900` reads as `Pay 900 100` in a viewer that follows them.

**Cause.** `SafeText` knew only the controls and two ranges, and turned all bytes that are not UTF-8 into one character.

**Fix.** It escapes by Unicode class, as the console does, and shows such bytes in hex. `tally verify` also doubles a backslash in a message.

**Tests.** `ConversionsTest#charactersThatCannotBeSeenAreSpeltOut`.

**Cost.** Joiners within emoji and some scripts are spelt out too. What `tally subscribe` writes to a pipe is unchanged.
