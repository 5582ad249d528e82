# CONN-706: an idempotent producer hangs without an error after a recovery that lost some of its records

**Who found it.** A model that tested the gateway and had not written it found it, in commit 7e97db113.

**Promise.** It breaks P8. The gateway's guide and NEW-KAFKA-70 say that librdkafka goes on after about six failures. The guide to recoveries does say to restart such producers, so this is a halt with a stated remedy.

**How it showed.** An exchange of four members had its registers in group 0 and the topic in group 1. Group 1 was killed and recovered from backups, as the guide says.
An idempotent librdkafka 2.3 producer sent 50 records a second throughout, and the recovery lost some that were acknowledged.
In two runs, no further record was acknowledged and none failed, for the 95 s and 60 s that were watched after the recovery. In the second, its log showed `REQUEST_TIMED_OUT` for the same batches to the end.

**Control.** When the producer began only in the outage, so that none of its records was lost, it went on.

**Cause, from reading.** The run is stored in another group of nodes, so it outlives the recovery, and the gateway has no doubt about it. Its numbers now lie beyond the log's.
Each try ends with `OUTCOME_UNKNOWN`, which becomes an error that clients retry, and `ProducerState.onFailed` keeps the run.

That reading was right, where the recovery had lost all that the ID had logged. If it had kept some, the answer was "out of order", at which librdkafka stops for good.

**Fix.** If a producer's oldest unsettled batch skips numbers, `ProducerState.requireNoLossBefore` fails it and those behind it with `UNKNOWN_SERVER_ERROR`. The producer then begins a new epoch. That gets a new run if the numbers before the old one are lost too.

**Cost.** The batches that were in flight fail. kafkajs never begins a new epoch, and is told to restart.

**Test.** `ProducersThroughALossTest`.
