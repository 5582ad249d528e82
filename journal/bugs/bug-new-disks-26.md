# NEW-DISKS-26: the repair of a hole that the index did not know went back one batch at a time

**How it showed.** A tester of the core found it, on real processes. A node had lost a history file and its index. A reader met the hole at offset 2,400, and a minute later nothing had been mended, though peers sent good copies.
It would have taken 13 minutes there, and days for a long hole, unless the scrub came first. Nothing was lost.

**Cause.** A repair needs the log's state before its range. Without an index entry the damage was noted at the height that was read, so each copy was thrown away, and the height below was noted in turn.

**Fix.** Such damage is noted after the last block that the index has below it, or at the trim point. The repair goes forward from there.

**Test.** `HoleWithoutAnIndexTest`. Both of its cases failed before the fix.

**Cost.** A read that meets such a hole makes one look-up in the index for each doubling of the log's length. The reader's own batch is mended only after all of the hole before it.
