# ST-9: one busy partition held the scrub for ever

**How it showed.** While a partition was written faster than the scrub reads, no later partition, directory or state file was checked.

**Cause.** `HistoryScrub` read the partition's head again after each block.

**Fix.** It notes the head when it comes to a partition, and stops there. What came since waits for the next round. After a restart it notes the head anew.

**Test.** `ScrubOfBusyPartitionTest`.

**Cost.** None.

**Second reading.** By reading, a round now ends whatever is written meanwhile. It skipped the journal: see [NEW-DISKS-4](bug-new-disks-4.md).
