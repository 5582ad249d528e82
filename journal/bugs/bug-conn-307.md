## CONN-307: a Kafka group silently skips an added partition's records if group 0 is down when it starts

- **What happens.** A Java consumer on its defaults, whose group has an offset in partition 0, is told that it has none in the added partition 1. It goes to the end there. It got none of the 100 acknowledged records, and did get the next.
- **What it takes.** The topic and the registers are in group 1. The topic grows while the consumer is stopped, and the holder has not noticed. Group 0 then freezes for 45 s. Meanwhile the consumer starts, and hears of the new partition from the standby.
- **Promise.** K37 and K32.
- **Cause, from reading.** `GatewayApp.refresh` (line 216 on) swallows its failure, so `GatewayApp.partition` says from an old copy that the partition does not exist. `DoubtedOffsets.java:59` takes that for the lack of an offset.
- **Fix.** Say that a partition does not exist only after a quorum has shown that. Otherwise fail the OffsetFetch with an error that the client retries (see SPEC-1). Mending GW-203 for Metadata alone would not do. By reading, commits and batches get the same false answer.
- **Runs.** 2 of 2. The control, without the freeze, got all 100.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
