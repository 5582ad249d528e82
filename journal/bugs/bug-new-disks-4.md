# NEW-DISKS-4: the scrub skipped the journal's frames

**How it showed.** A frame rotted while a quiet node ran, and a whole round of the scrub found nothing. The next start had amnesia, or took the frame for a torn one if it was the last.

**Cause.** The scrub read batches, directories and the state file, but not the frames and their votes.

**Fix.** Each round ends with the frames that a start would need. If one is damaged, the store appends an empty frame, so that the state file names a sound one, and makes an archive pass, which saves the votes from memory.

**Test.** `ScrubOfTheJournalTest`, in the store's rig.

**Cost.** The last step of a round reads the journal since the last archive pass at once, which is usually at most 256 MiB.

**Second reading.** By reading only, the scrub's empty frame takes the appender's lock, and a pass that ends meanwhile raises no false alarm. Nothing was found.
