package org.tallystick.gateway.wire;

/** What a Kafka client calls itself in ApiVersions. Clients draw different conclusions from the same answer. */
public enum ClientSoftware {
    JAVA,

    /** Mostly librdkafka, which goes by the name of each library that wraps it. */
    OTHER,

    /** It does not give a name on every connection. kafkajs and aiokafka never do. */
    UNNAMED;

    static ClientSoftware named(String name) {
        return switch (name) {
            case "apache-kafka-java" -> JAVA;
            // It names itself on its first connection only, and must be shown the same broker on all.
            case "", "kafka-python" -> UNNAMED;
            default -> OTHER;
        };
    }
}
