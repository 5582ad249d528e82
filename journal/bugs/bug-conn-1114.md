# CONN-1114: a member of kafka-python gets records beside a shared group of its name

**Who found it.** A model that tested the fixes of groups and had not written them. It is a rest of KC-3.

**The promise.** The client's guide says that Kafka's members wait while a shared group of their name reads a topic.

**How it showed.** `tally subscribe --group --share` read a topic, and a consumer of kafka-python 2.3 subscribed under the same name. About every 30 s it got a few of the newest records too. No fault is needed.

**The control.** Members of librdkafka, aiokafka, kafkajs and Java's client got nothing, and went on once the shared group had stopped.

**The cause, by reading.** The gateway closes the waiting member's connection again and again, so its session probably ends. `SharedGroups` holds back only members, so its next request for its offsets is answered.

**Fix.** `SharedGroups` remembers the host and client ID of each member that it has held back, and holds that back even without a session.

**Test.** `FencedReaderTest#aSharedGroupAndKafkasConsumersOfOneNameTakeTurns`.

**Cost.** A tool with the same host and client ID waits too.
