# NEW-KAFKA-44: a retry is logged twice if a recovery has lost a whole takeover, and the earlier gateway comes back

This bug is open. It is what is left of [NEW-KAFKA-24](bug-new-kafka-24.md), and a developer of the gateway found it while attacking that fix, on real processes.

**How it shows.** A gateway is frozen or cut off, and a second takes over. That one logs a batch, whose acknowledgement is lost, and dies. A recovery keeps the batch, and loses the takeover with all that followed it.
The first gateway comes back, finds its own claim, and logs the producer's retry again.

**Cause.** The first gateway takes itself for one that has lived through the recovery and knows every run. To it, this looks like any other outage.

**What was tried.** The fix of NEW-KAFKA-24 covers every gateway that takes over. It could be applied to those that survive too, which was not built. Every recovery would then hold up all idempotent producers,
and new ones too unless the gateway wrote its claim after every outage to learn of a recovery.

**Test.** `LostRunsTest#norDoesAGatewayLogARetryIfItsSuccessorsTakeoverIsLostToo`, which is marked as expected to fail.
