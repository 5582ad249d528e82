package org.tallystick.gateway.wire;

/** What a Kafka client calls itself in ApiVersions. Clients draw different conclusions from the same answer. */
public enum ClientSoftware {
    JAVA,
    LIBRDKAFKA,

    /** Any other that gives a name, such as sarama and franz-go. */
    OTHER,

    /** It does not give a name on every connection. kafkajs and aiokafka never do. */
    UNNAMED;

    /** A library that wraps librdkafka gives its own name, and is meant to add librdkafka's to the version. Confluent's do not all do so. */
    static ClientSoftware named(String name, String version) {
        return switch (name) {
            case "apache-kafka-java" -> JAVA;
            // It names itself on its first connection only, and must be treated alike on all.
            case "", "kafka-python" -> UNNAMED;
            default ->
                name.contains("rdkafka") || version.contains("rdkafka") || name.startsWith("confluent-kafka-")
                        ? LIBRDKAFKA
                        : OTHER;
        };
    }

    /** Whether it is known to repeat a look-up of offsets after any error that may be retried. What the others get instead suits every client. */
    public boolean repeatsLookUps() {
        return this == JAVA || this == UNNAMED;
    }

    /** Whether it opens the connection on which it reads only to look an offset up, and from then on asks for its coordinator there. */
    public boolean namesItsGroupOnceItReads() {
        return equals(LIBRDKAFKA);
    }

    /** Whether it may raise its epoch when told that a batch behind a failed one is out of order. To put that answer off suits every client. */
    public boolean mayRenumberBehindAFailure() {
        return this == LIBRDKAFKA || this == OTHER;
    }

    /** Whether it stops for good when told that its oldest batch is out of order. The others begin a new epoch, which franz-go does at no other answer to a gap. */
    public boolean stopsAtAGap() {
        return this == LIBRDKAFKA;
    }

    /** Whether it sends refused batches again in reverse, so that none may be refused for the sake of another group of nodes. */
    public boolean needsABrokerForEachGroup() {
        return this == JAVA;
    }
}
