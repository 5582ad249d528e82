# A gateway without a topic's key answered with a timeout

**Found by** a model that used the exchange as a member's platform team would.

**How it showed.** librdkafka retried about 130 times in 15 s, and reported only that the message had timed out. The gateway logged nothing.

**Cause.** The gateway turns each of the library's errors about rights into a timeout, because members may have kept a batch that they refuse. `NO_KEY` was among them, though such a batch was never sent.

**Fix.** `MissingKeys` answers `TOPIC_AUTHORIZATION_FAILED`, and logs the library's reason once for each topic. Two cases stay retriable. One is a batch whose first records are logged. The other is a topic whose first key `FirstKeys` is handing out, which now begins at the first `NO_KEY` if that comes before its 3 s are over.

**What else was weighed.** To check the key before each batch would take a second rule beside the library's, and a race between the two.

**Tests.** `TopicWithoutAKeyTest#aGatewayThatCannotGetTheKeyRefusesEachBatchAndSaysWhy`, and cases of `SecretsAtTheGatewayTest` and `BatchOutcomeTest` with planted bugs. kcat is refused at its first try, with and without idempotence.
