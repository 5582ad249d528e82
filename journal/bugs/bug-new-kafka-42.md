# NEW-KAFKA-42: without a quorum, a fetch gave an end that could be too low

**How it showed.** A tester of the clients found it by reading. Consumers take a fetch's high watermark for the end of the log, and `kcat -e` stops there. From a member that lags, that could be before an acknowledged record, and nothing said so.

**Cause.** ListOffsets looked at whether a quorum had shown the end, and Fetch did not.

**Fix.** Until a quorum has, a fetch gives its records with the high watermark −1, which stands for unknown. The gateway keeps asking while the consumer fetches.

**Test.** `FreshOffsetsTest#aFetchGivesAHighWatermarkOnlyOnceAQuorumHasShownTheEnd`, which fails without the fix.

**Cost.** A consumer that starts without a quorum and is to stop at the end gets the records, and then waits for the quorum.
