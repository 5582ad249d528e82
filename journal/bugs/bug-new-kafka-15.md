# NEW-KAFKA-15: after a restart, a kafkajs producer stopped at a retry of a trimmed batch

It was what was left of [NEW-KAFKA-10](bug-new-kafka-10.md), and a developer of the gateway found it with that fix.

**How it showed.** A batch is logged, the gateway dies before it answers, and the topic trims the batch before the retry reaches the next gateway. Every retry got `REQUEST_TIMED_OUT` until the producer was restarted. Nothing was lost or doubled.
A real kafkajs producer stopped after a takeover in a topic that keeps one second, most likely for this reason.

**Cause.** kafkajs passes the numbers of a batch that it has given up to its next one, and the log shows only that the numbers were used. Acknowledging could lose a record ([NEW-KAFKA-2](bug-new-kafka-2.md)).

**A first attempt** stored a hash of each batch in the claim, and was taken out. The claim is kept for 30 days, so a busy producer would have filled its member's share of the disks within days.

**Fix.** Where the topic can trim soon, each run of a client without a name has one of the [marks](bug-new-kafka-20.md), which are kept for minutes. It says how far any gateway has sent under the run, and holds the hash of the latest batch if nothing else has
been sent under its numbers. It is certified before each send, so a mark that exists is true, and the next gateway acknowledges the retry that has this hash. `Tries` has the rule.

- The run says whether it has a mark, so a change of the topic's retention cannot leave a stale one.
- A mark that a recovery may have turned back is ignored.
- These marks take at most half of the room. A run that finds none, or whose member cannot have the topic for marks, goes without, and is no worse off than before.

If another batch was sent under the same numbers, nothing can show which the log took, and the answer stays a timeout.

**Tests.** In `KafkajsRetryTest`: `theNextGatewayAcknowledgesThatRetryToo` and `soDoesTheOneAfterItForTheNextBatch`, which fail without the fix (the first was marked as expected to fail before it, and the second was seen to fail with the inherited marks ignored), and `noGatewayAcknowledgesATrimmedBatchOnceAnotherHasBeenSentUnderItsNumbers`. `TriesTest`.

**Cost.** In a topic that is limited by bytes, or keeps 45 minutes or less, each batch of an idempotent kafkajs producer takes one more round trip, and waits while the group of `MEMBER.brief-registers` has no quorum. A stored run has one more byte.
