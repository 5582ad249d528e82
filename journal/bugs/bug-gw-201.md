# GW-201: kafka-python and aiokafka never failed over

**Found.** A model that tested the gateway and had not written it found it. After the holder was killed, these clients tried only the dead gateway.

**Cause.** Every client without a name was shown one broker, for the sake of kafkajs. These two ask only the brokers of the last answer.

**Fix.** They are shown the standbys too. Only a client that asks in version 6, the highest that kafkajs knows, still sees one broker. The leader keeps the ID 0 for all of them.

**Cost.** None.

**Test.** `TopicsAsToldTest.pythonsClientsAreToldOfTheStandbyAndKafkajsIsNot`.
