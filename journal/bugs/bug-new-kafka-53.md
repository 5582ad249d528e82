# NEW-KAFKA-53: after a lost takeover, new producers were given an ID that the lost gateway had fenced

A tester of the gateway found it on real processes, while attacking the fix of [NEW-KAFKA-44](bug-new-kafka-44.md).

**How it showed.** Every new idempotent producer got `REQUEST_TIMED_OUT` in a partition in which the lost gateway had logged something. Nothing was lost or doubled.

**Cause.** An ID was kept from being passed on only if the log had less under it than the gateway had sent.

**Fix.** It is also kept back if the log has more, or if it is fenced. The run then takes another.

**Test.** `LostRunsTest#norIsItIfTheMarksAreNewToThatGatewayAndANewProducerIsServed`. With the fix taken out, the new producer was seen to get `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cost.** None.
