# CONN-704: records with `acks=0` that were kept through an outage are dropped after a recovery with a loss

**Who found it.** A model that tested the gateway and had not written it found it, in commit 7e97db113.

**Promise.** It breaks K34, by which such batches are kept until the outage ends. No record that the gateway acknowledged is lost by this.

**How it showed.** An exchange of four members had its registers in group 0 and the topic in group 1. Group 1 was killed and recovered from backups, as the guide says.
A librdkafka producer with `acks=0` sent 50 records a second throughout. Of those that it sent from the outage's sixth second on, 909 and 546 were never logged in two runs.
In the first, the gateway logged one warning that a batch had failed because a recovery had lost earlier messages of its publisher. No member had these records when it reported, so the recovery's list of losses cannot show them.

**Control.** When the producer began only in the outage, so that the gateway's publisher had lost nothing, none of 3,076 records was missing.

**Cause, from reading.** The held batches go to the library under the numbers that follow the lost ones. `Sequencer.onGapAfterRecovery` fails all that are in slices with `OUTCOME_UNKNOWN`, and nobody sends a batch with `acks=0` again.
The gateway could hold such batches back until it has a quorum's word on how far its ID has come.

**Fix.** `PlainPublisher.holdBackAfterALapse` does that, whenever the partition's group has been unheard for 3 s. With that alone the tester's case still lost 2,006 of 2,752 records. The first failure closed the connection, and most of them lay in its socket. So an unknown outcome is now only logged, and ends no later batch.

**Cost.** After such a pause, a partition's first batch with `acks=0` takes two more round trips. Those from an outage's first 3 s are sent, and still fail after a loss. To send them again could double them.

**Test.** `ProducersThroughALossTest` and `KafkaConnectionTest`.
