# CONN-303: the copy of a compressed topic dropped most of its records

**Found.** A model that tested the move from Kafka and had not written it found it. Of 60,000 records, 12,160 were left.

**Cause.** The copy inherited `retention.bytes`. Kafka counts packed bytes, and the exchange unpacked ones.

**Fix.** The guide's file leaves that setting out of the copy. On its defaults MirrorMaker is refused such a topic, and logs why. To drop the limit in silence could fill the member's share. To pack each record would not do, since Kafka packs whole batches and saves far more.

**Cost.** A team that wants a limit creates the topic by hand.

**Test.** `tools/kafka-programs mirror`, which takes its settings from the guide, and whose old topic has such a limit. `AppsOfAGatewayTest.mirrorMakerDoesNotCopyALimitThatCountsCompressedBytes` has the refusal.
