# NEW-KAFKA-26: a kafkajs record with the app's own timestamp was acknowledged in another's place

**How it showed.** A tester of the clients found it, on real processes. Two events had the same key and value, and the app's own timestamps, a day apart. After one lost answer both were acknowledged,
but the log held one of them twice.

**Cause.** kafkajs passes the numbers of a failed try to its next send. The fix of [GW-2](bug-gw-2.md) took any difference of timestamps for kafkajs's stamping anew.

**Fix.** Only a timestamp within a minute of the request's arrival counts as the client's, and it gives way only to an earlier one of the last hour. Any other record stays in conflict.
The hash by which a trimmed batch is recognised had the same flaw, and now leaves out only such timestamps.

**What is left.** [NEW-KAFKA-31](bug-new-kafka-31.md).

**Tests.** `KafkajsRetryTest#aRecordThatDiffersInTheAppsOwnTimestampIsNoRetry` and `#norIsItOnceTheFirstIsTrimmed`. Both fail without the fix.
The other cases there stamped their tries with times in 1970, which kafkajs never does. They now use the present time.

**Cost.** If a kafkajs producer's clock is over a minute from its gateway's, a retry of a logged batch fails, as it did before GW-2.
