# NEW-KAFKA-9: idempotent producers stopped in topics that their app may not read

**How it showed.** By reading, and then on real processes, in two ways. A producer that had slept through a restart and its ID's expiry could not write until its run was forgotten, which takes up to 14 minutes.
And in a partition whose certified time was ahead, no producer could write at all.

**Cause.** The fixes of [GW-9](bug-gw-9.md) and [KN-6](bug-kn-6.md) ask for the partition's span, which members show only to its readers.

**Fix.** Such an app assumes the most trimming that the topic's retention allows. That is safe, since a batch that comes after the expiry, and was not sent late, is new in any case. It learns the certified time from the proof that its ID has expired.

**Tests.** `SleeperInATrimmedPartitionTest#aProducerCarriesOnThoughItsAppMayNotReadTheTopic` and `GatewayClocksSetBackTest#soDoesOneWhoseAppMayNotReadTheTopic`.

**Cost.** None. `ClientException` has two more accessors for that proof.

**Second reading.** By reading only: assuming the most trimming ends a run only for a batch that was not sent late, and otherwise only refuses more. Nothing was found.
