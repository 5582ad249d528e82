# An open block outlived a jump to a resume point

A node that already held some of a partition, as after a restore, could jump to a resume point while an archive pass was running. The pass then handed back the open block from before the jump, because it dropped only
one that lay below the trim point. That had been enough while every jump went to a trim point.

The next pass joined that block to the batches after the jump. If the result went to the archive, those batches were lost from the disk. If it stayed open, the store returned an old batch for a later height, and wrote
state files that it could not read, so the node had amnesia after a restart. No liar was needed.

`LogState.onSavedUpTo` now also drops a block that lies below the last jump, which costs nothing. The two cases of `OpenBlocksTest` whose names begin with `aPassThatAJumpToAResumePointOvertakes` fail without that.
