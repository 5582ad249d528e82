# SPEC-303: sarama's groups failed at their start

**Who found it.** A model that ran other projects' clients against the gateway.

**How it showed.** `Consume` of sarama 1.22 returned 20 errors while nine members started on 64 partitions. aiokafka took up to 22 s.

**Cause.** Both ask about each partition apart, and were refused anew for each. At two refusals in a row the gateway hung up.

**Fix.** sarama is no longer refused, as in [SPEC-301](bug-spec-301.md). A member that has been answered is not refused again in its generation.

**Tests.** `GroupStartsTest#kafkaGoAndSaramaAreToldOfNoOffsetAtOnce` and `#aPythonClientThatAsksAboutEachPartitionApartIsRefusedOnlyOnce`.
