# One lost answer failed most sends of a busy kafkajs producer with keys

**How it showed.** With eight sends under way, of three records each, 359 of 400 failed.

**Cause.** kafkajs lent the unanswered send's numbers to its next. That one failed for good in the shared partition and was logged in the others, whose numbers were then taken for ever.

**Fix.** `WholeRequest` sends no part of such a request, and asks for a retry. See [kafkajs-without-guesses](../kafkajs-without-guesses.md).

**Tests.** `KafkajsRetryTest#noPartOfASendWithKeysIsLoggedWhileAnEarlierOneHoldsItsNumbers` and `KafkajsThroughFaultsTest`.
