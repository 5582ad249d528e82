# NEW-KAFKA-51: after a lost takeover, a gateway that had never used the marks doubled a record without a key

A tester of the gateway found it on real processes, while attacking the fix of [NEW-KAFKA-44](bug-new-kafka-44.md).

**How it showed.** A kafkajs producer had sent only records with a key through the first gateway. Its first without one was logged by the gateway whose takeover a recovery then lost, with the mark. The first gateway logged the retry in the next partition.

**Cause.** A gateway takes the marks over at their first use. It then doubted only the producers from before it held the claim, and so spared its own.

**Fix.** That doubt begins at the end of its last time without a look at the claim, if it has had one.

**Test.** `LostRunsTest#norIsItIfTheMarksAreNewToThatGatewayAndANewProducerIsServed`. As first written it passed without the fix, because it made up a producer ID, which is in doubt anyway. It now asks the gateway for one, and with the fix taken out the retry was seen to be logged again.

**Cost.** [NEW-KAFKA-50](bug-new-kafka-50.md) can also follow an outage shortly before an app's first use of the marks since a recovery, however long ago that was. A pause of 6 s was enough. The fix stays, because it replaced a double.
