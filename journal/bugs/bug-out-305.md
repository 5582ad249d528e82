# OUT-305: a mirror never served a period that it had seen half copied

**Found by** a model that had not written the code, from a report against another system.

**How it showed.** A period's folder reached the mirror's machine before its files, and a subscriber read in between. Later subscribers got 20 of 40 messages, and a gap.

**Cause.** Each period was listed once, and then only later names.

**Fix.** `CopyIndex` lists a period again until it has as many exports as its proof names. A file that is cut short or removed is a hole, where it used to fail the whole request.
Each copy has an index of its own, and of two rival batches the later view's is served, so a copy from before a recovery hides no newer one.

**Options.** A folder's time of change would have spared reading the proof, but rsync sets that time back.

**Test.** `MirrorTest#aMirrorServesAFollowedCopyOfWhatHasExpired` brings a period's proof first, has the mirror look, and then brings the rest. Files that are cut short, and rival copies, have no test.

**Cost.** The mirror reads each period's proof once, and keeps the periods' names in memory.
