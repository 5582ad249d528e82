# ST-4: shortening a retention could trim nothing

**How it showed.** An unlimited topic with 200 days of data, cut to 30 days, lost nothing for 30 more days. A new limit by size trimmed nothing until more was published,
which a full disk prevents.

**Cause.** A log is trimmed only to a mark, and marks were merged by 32nds of the retention then in force. And no checkpoint was due for a limit by size without new records.

**Fix.** `LogSummary.thinOutMarks` also keeps marks at steps that double with their distance from the head, in time and in bytes. A checkpoint is due when the first mark is
the size limit behind the last. That never holds under the limit that the last checkpoint had, so checkpoints cannot bring one another about.

**Tests.** `ShortenedRetentionTest`, and `LogSummaryTest#marksThatAreThinnedOutStayFewAndExactAndServeAnyShorterRetention`, in which a replica that starts at the trim point gets the same marks and sums.

**Cost.** It changes a rule of the protocol. A partition has two to four more marks, of 152 bytes and their sums, for each doubling between 17 minutes (or 1 MiB) and a 32nd of its limit: by calculation
some 20 more under the default retention. Right after a shortening, up to half as much again as the new limit stays.

**Second reading.** `LogSummaryTest#replicasAgreeWhateverTheRetentionsDatesAndCheckpointsWereAndWhereverTheyBegan` mixes changes of both limits with late checkpoints and ones that cover nothing. Replicas that began at a trim point, restarted or saw everything had the same summary at every step. It has few rows and removes none. A lying leader could trim early by size: see [NEW-PROGRESS-2](bug-new-progress-2.md).
