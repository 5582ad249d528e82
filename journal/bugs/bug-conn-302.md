# CONN-302: the guide's MirrorMaker copied aborted transactions

**Found.** A model that tested the move from Kafka and had not written it found it. The copy had 10 aborted records among 21.

**Cause.** The guide's file left MirrorMaker on `read_uncommitted`. The gateway cannot tell such records from others.

**Fix.** The file sets `read_committed`. And MirrorMaker's settings pass through the gateway, so `ConnectorSettings` refuses those that name no isolation level. On its defaults MirrorMaker now copies nothing, and logs why. One that keeps its settings in another cluster is not seen.

**Cost.** An open transaction holds the copy up.

**Test.** `tools/kafka-programs mirror`, which takes its settings from the guide, and aborts a transaction first. `PlainCopiesTest` has the refusal.
