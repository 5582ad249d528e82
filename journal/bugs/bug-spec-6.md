# SPEC-6: in an outage, the list of all topics was empty

**Found.** A model that checked the gateway against Kafka's protocol and had not written it found it. With no member in reach, aiokafka's admin client returned no topics and raised nothing.

**Cause.** Before version 13 that answer has no place for an error, so Kafka's class dropped it.

**Fix.** The gateway closes the connection, at which every client asks again or fails aloud. The topics that it last knew would not do, since it knows only those that clients have named.

**Cost.** Other requests on that connection are sent again.

**Test.** `TopicsAsToldTest.aGatewayThatReachesNoMemberDoesNotSayThatThereAreNoTopics`.
