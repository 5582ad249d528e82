# NEW-DISKS-20: an envelope that a recovery excuses hid a later vote from a restored disk

**How it showed.** In a test, written after reading the fix of [NEW-SIM-1](bug-new-sim-1.md), which had caused it. A node voted in a recovery's views. It was then started from a backup from before the recovery, heard only two liars and two
members that had missed the recovery, and signed an envelope. Started again from a backup that had enacted the recovery, it found no amnesia, though two honest peers had seen its vote and answered it (P7).

**Cause.** Peers kept only the highest counter, so that envelope took the vote's place. Its start did not know of the recovery, and so it was excused.

**Fix.** Peers keep the envelope of the latest range of starts, and the highest counter within that (`Progress.supersedes`). A disk that lacks that start has amnesia, as before.

**Test.** `ReturningDiskTest#andIfAStartThatNeverHeardOfTheRecoveryHasSignedSince`. It failed before the fix, and passed with NEW-SIM-1's excuse taken out.

**Cost.** None. No message or record has changed its form.

**Second reading.** By reading only. The replica alone compares counters, and the store keeps the last that it is given, so the two agree. A retired key's starts all lie below those of the next key (`Progress.suits`), so it cannot hide a later key's envelope.
Nobody else can sign a node's envelope, and a high start under a misused key is one that the disk lacks, which brings amnesia. Nothing was found.
