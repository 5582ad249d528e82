# ST-1: all publishing stopped while many files were freed

**How it showed.** A trim point moves by a 32nd of the retention, so a day's files expire together, as do those of a deleted topic.
While they were freed no archive pass ran, the journal backed up, and every node refused every publish.

**Cause.** `Archive.reclaim` held the archive's monitor for a whole run, and a run had no bound on the files that it freed or moved.

**Fix.** The monitor is now a fair lock, and `SpaceReclaimer` gives way after 16 files freed or one file's worth of bytes moved. Sixteen is
more than a pass writes, so freeing cannot starve either.

**Siblings.** Moves, repairs and the scrub's check of directories take the same turns. A clean stop ends the freeing after the present turn.
The sorting of one long journal gives way too: see [ST-6](bug-st-6.md).

**Test.** `MassExpiryTest` counts the files that are freed while a pass, or a stop, waits. It replaces a reproducer that went by the clock, and that passed once on the fix.

On four real nodes, with passes of 1 MiB and 29 ms for each delete, about 1,200 files of a deleted topic were freed while a publisher of another waited 192 ms at most.

**Cost.** A pass can wait for 16 deletes, or for about 64 MiB to be moved.

**Second reading.** By reading only. A turn ends only between whole files, each of which is durable and indexed before the original goes, and the scrub leaves a file alone while it is moved. No way was found for a pass, a repair or a stop in between to lose a block.
