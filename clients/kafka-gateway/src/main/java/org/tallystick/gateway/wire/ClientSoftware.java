package org.tallystick.gateway.wire;

/** What a Kafka client calls itself in ApiVersions. Clients draw different conclusions from the same answer. */
public enum ClientSoftware {
    JAVA,

    /** Mostly librdkafka, which goes by the name of each library that wraps it. */
    OTHER,

    /** It has used a version of the request that has no name, as kafkajs does. */
    UNNAMED;

    static ClientSoftware named(String name) {
        return name.isEmpty() ? UNNAMED : name.equals("apache-kafka-java") ? JAVA : OTHER;
    }
}
