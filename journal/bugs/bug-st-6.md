# ST-6: sorting overflowed a 2 GiB file, at every start

**How it showed.** After one long archive pass of small messages the node stopped with "Negative position", and again after each restart.

**Cause.** History is two to six times as large as the journal, which writes an app as a number. `SpaceReclaimer.move` put a whole span into one file, whose positions are ints.

**Fix.** A move of more than two files' worth is split into files of the usual size, and gives way to archive passes between them. It begins only if it leaves room for three passes;
a short one needs room for one more file. A block that already has a readable copy in a newer file is not copied again, so a move that a crash or a stop cut short goes on where it was.

**Test.** `SortOfLongJournalTest`, with small files in place of a reproducer that writes 3.5 GB. That one, at the default sizes, passed once on the fix.

**Cost.** One more look at the index for each block that is moved.

**Second reading.** By reading, a crash or a repair between the files of a move loses nothing: a block is left out only if a newer copy has just been read whole. A read that failed for a moment did lose one: see [NEW-DISKS-2](bug-new-disks-2.md).
