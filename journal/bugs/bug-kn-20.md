# KN-20: an idempotent producer's late retry was logged twice

**Who found it.** A model that read the code and the list of known bugs. It was then shown in the simulator.

**How it showed.** A gateway logged a batch in a topic with a short retention, and was down for an hour. The next gateway logged the retry again.

**Cause.** Once the partition had trimmed the proof of how far an expired ID came, `ProducerState` took the next batch for new, because an earlier try "does not come again". Connect and MirrorMaker retry without end.

**Fix.** A retry keeps its timestamps, so only a batch that is stamped after the ID's expiry is taken for new. Any other is refused with the reason. The batches that were in flight behind it come under the next epoch, and are refused too. After five the producer goes on, and a freshly stamped one passes at once.

**Options.** `ForgottenRuns.requireNotLogged` was suggested, but it looks only at what is over a day old, and would refuse every old record until the producer is restarted. To store how far each run has come would cost a write for each batch.

**Tests.** `VeryLateRetryTest#retriesThatComeAfterTheProofOfTheirIdsExpiryWasTrimmedAreNotLoggedAgainAndTheirProducerGoesOn` and the two that follow it. Two sleepers of `SleeperInATrimmedPartitionTest` sent records with the timestamp 1, which have the bytes of such a retry. They now stamp theirs with the present time.

**Cost.** A sleeper that gives its records old timestamps can have up to five batches refused there.

**What stays.** A batch that was dated ahead, beyond its ID's expiry, still passes for new once that date has come. So do the later batches if the gateway is replaced between the refusal and the next epoch. The limits on producers and runs that the reference lists are unchanged.
