# NEW-KAFKA-5: a retry that could not be compared got a final error

**How it showed.** On real processes, a retry whose logged timestamp could not be read was answered `UNKNOWN_SERVER_ERROR`, at which clients give up, though the batch may be logged.
It was an app that may not read the topic. An outage during that read takes the same path.

**Cause.** The fix of [GW-2](bug-gw-2.md) wrapped the read's error twice, and `KafkaErrors` unwrapped it once, so it did not know it.

**Fix.** `KafkaErrors.causeOf` unwraps all the way. The answer is `REQUEST_TIMED_OUT`.

**Test.** `KafkajsRetryTest#andTheNextGatewayRecognisesThatOneToo`, which failed for this reason alone.

**Cost.** None.

**Second reading.** By reading only: every place that classifies an error of a batch goes through `causeOf`, or takes it unwrapped from `BatchOutcome`. Nothing was found.
