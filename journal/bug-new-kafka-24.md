# NEW-KAFKA-24: a retry is logged twice if a recovery has lost its run, and its gateway has died

This bug is open. It is what is left of [NEW-KAFKA-23](bug-new-kafka-23.md), and a developer of the gateway found it with that, on real processes.

**How it shows.** A recovery loses acknowledged writes of a gateway's claim, and keeps a batch that was sent under them, as when the two are in different groups. The batch's acknowledgement is lost.
The gateway dies or is replaced before it has seen the recovery. The producer outlives all that, and the next gateway logs its retry again.

**Cause.** Nothing that is left says under which ID and numbers the batch was sent.

**What was tried.** A gateway that survives now stores its runs again. For one that does not, two ways were weighed and not built.

- The next gateway could fail the first batches of every producer that is older than the recovery. But a loss need not be recorded, so it would have to do that after every recovery, and most lose nothing.
- It could search the partition for the batch. That needs the right to read, and misses a slice that a member still holds.

The [recovery guide](../docs/guides/recovery.md#what-can-be-lost) now says to stop the producers before a new gateway starts.

**Test.** `LostRunsTest#aRetryIsRecognisedEvenIfThatGatewayHasDied`, which is marked as expected to fail.
