# NEW-KAFKA-28: a batch was acknowledged in a topic that no Kafka client could read

**How it showed.** A tester of the clients found it, on real processes. A native app created a topic named `__receipts.t`. The gateway acknowledged a batch there, and a fetch of that offset gave the receipt of a message of `t`.

**Cause.** Only fetching and creating looked at the prefix.

**Fix.** A batch for such a name gets `INVALID_TOPIC_EXCEPTION`.

**Test.** `GatewayTest#aTopicThatHidesBehindATwinTakesNoBatch`. Without the fix it fails.

**Cost.** None.
