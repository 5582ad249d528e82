# CORE-204: a new limit by size freed nothing of a recent load

**Found by** a model that tested consensus and governance and had not written them.

**How it showed.** A topic without a limit took 57 MiB within a minute, and was then limited to 2 MiB. It kept all.

**Cause.** A log is trimmed only to a mark, and without a limit by size those were a minute or 256 MiB apart.

**Fix.** From level 3 a checkpoint is also due after 1 MiB of records, which is the finest step at which marks are kept. A partition with over 1,024 rows waits for 1 KiB a row, since a checkpoint hashes them all.
A retention of under 16 minutes is left as it was. To trim between marks was rejected: every voter would have to read old history before it could vote.

**Cost.** A partition that takes over 1 MiB a minute has more checkpoints. The processor time was not measured. Two cases of `RateQuotasTest` took the height for the number of slices, and now count those.
`RoomForEveryoneTest` allows for the checkpoint's 512 bytes. `RecoveryFromARottenDiskTest` needs its rotten message to be the last batch, and so has a retention of 15 minutes.

**Test.** `LogSummaryTest.aNewSizeLimitAlsoFreesWhatWasLoggedJustBeforeIt`.
