# GW-401: aiokafka's consumers stayed with a holder that was cut off

**Found.** A model that worked on the gateway found it, by taking five Kafka libraries through a cluster's faults. The consumer asked the old holder in a loop, twice a second.

**Cause.** To a client without a name every coordinator is broker 0. aiokafka keeps its connection to a broker whose address has changed.

**Fix.** A gateway ends the connection of such a client after `NOT_COORDINATOR`. Distinct IDs were rejected, because kafka-python and kafkajs ask for a coordinator in the same version, and kafkajs must see one broker.

**Cost.** One new connection at a takeover. The slowest client still takes 40 s after such a cut, which is the timeout of aiokafka's producer.

**Test.** `TopicsAsToldTest.aClientWithoutANameLosesItsConnectionToAGatewayThatDoesNotRunItsGroup`.
