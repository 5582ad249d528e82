# STRESS-206: closed registers filled a connection's 1,024 publisher IDs

**Found by** a model that tested limits on real processes and had not written the code.

**How it showed.** After 1,024 names, a client that was confined to one member could publish nothing more.

**Cause.** A node never forgot a named ID of a connection.

**Fix.** It forgets the ID that was used the longest ago. The next slice or resend brings that back.

**Tests.** `PublishHandlerTest#aConnectionOutlivesAnyNumberOfNamedIds`.

**Cost.** With more IDs than that under way at once, some acknowledgements take a resend.
