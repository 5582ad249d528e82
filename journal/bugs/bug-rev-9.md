# REV-9: five fault tests were eased after they failed

**Who found it.** A model that read the tests' history and had not written them.

| Test | What it no longer checked | What it checks now |
|---|---|---|
| The story `bulk` | The order of a Java producer without idempotence, with many requests under way, through stalls of 9 and 12 s. | It has those stalls again, and that producer has a timeout that outlasts their sum. |
| `UnknownLevelTest` | Any node but the first that stops. | Nodes stop until no quorum is left. Each either stops with its code and its reason, or is still at the level that it knows. The last two may never see the certificate, so the first version was wrong to expect all to stop. |
| The story `rekey` | A wrong refusal of a group, since it confirmed the offsets after every one. | Routine changes of keys use `--replaced`, and each leak excuses one refusal. |
| The story `backlog` | How many Kafka records fail after a recovery. | None may fail. |
| `cuts.js` | A gateway that is slow to answer after a cut. | It counts the cuts after which nothing is acknowledged for 2 s, and fails at six, or at one send that outlasts six cuts and its pauses. It fails if each connection's first batch is delayed by 2.2 s. The first version failed at six in a row, when a send had used up its tries. |

The new count of `cuts.js` was 0 in two full checks. It was 8 once, and so failed, when it ran beside a full check and several builds, at a fifth of its usual rate of sends.

**The bug behind `bulk`.** After 5 s without a quorum the gateway refused batches, and Kafka's Java client sends refused batches again in reverse. On real processes, a stall of 12 s logged the records 2, 1 and 0 in that order, though the producer's timeout was 100 s.

**Fix.** Such a producer's batch waits for a quorum until its own request times out. It is still not sent meanwhile, so an outage makes no copies.

**Test.** `ProducersWithoutIdempotenceTest#aJavaProducerKeepsItsOrderThroughAStallThatIsShorterThanItsTimeout` fails without the fix.

**What failed.** The first version held the batch on every connection. Answers go out in order, so an outage of one group of nodes then stopped that producer in the others, and `OneGroupDownTest` failed. A connection that uses several groups is therefore still refused early, which was [GW-701](bug-gw-701.md). Refusing only a batch that waits alone was considered, but the next may already be on its way.

**What no broker can do.** With the fix and the first version of the story, one producer of three was still reordered and doubled. Its requests had waited through all four stalls, and so beyond the timeout of 30 s that the story meant to stay under. After a timeout or a broken connection the client itself reverses what was under way. Those batches carry no numbers, and nothing in them says which came first.
