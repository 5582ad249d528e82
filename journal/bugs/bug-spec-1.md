# SPEC-1: after a short stall, a consumer held its partitions and never read them

**Who found it.** A model that compared the gateway with the sources of Kafka's clients and had not written it.

**How it showed.** One OffsetFetch waited 5 s for the exchange. librdkafka reported one error and then read nothing, and aiokafka and Java 3.8 threw.

**Cause.** Every request about groups got `COORDINATOR_NOT_AVAILABLE` after a timeout. Those clients do not repeat an OffsetFetch after that error, and librdkafka does not after `NOT_COORDINATOR` either.

**Fix.** `GroupCoordinator.failureOfFetch` chooses for every passing failure of an OffsetFetch. librdkafka gets `COORDINATOR_LOAD_IN_PROGRESS`, and the others `NOT_COORDINATOR`. A gateway that is not the coordinator hangs up on librdkafka, which then looks for the coordinator and asks again.

**What was weighed.** A standby could answer that it is loading. But a consumer that assigns itself partitions sends no heartbeat, so it would go on asking the standby.

**Tests.** `ResumedOffsetsTest#inAnOutageEachClientGetsAnErrorAfterWhichItAsksAgain`.

**Cost.** Java's and Python's clients look the coordinator up once more after a timeout.
