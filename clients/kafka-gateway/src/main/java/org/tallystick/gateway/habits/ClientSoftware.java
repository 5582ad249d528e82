package org.tallystick.gateway.habits;

import java.util.List;

/** What a Kafka client calls itself in ApiVersions. Clients draw different conclusions from the same answer, and the rules ask here for each habit. */
public enum ClientSoftware {
    JAVA,
    LIBRDKAFKA,

    /** Any other that gives a name, such as sarama and franz-go. */
    OTHER,

    /** It does not give a name on every connection. kafkajs and aiokafka never do. */
    UNNAMED;

    /** A library that wraps librdkafka gives its own name, and is meant to add librdkafka's to the version. Confluent's do not all do so. */
    public static ClientSoftware named(String name, String version) {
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

    /**
     * Whether a member is known to ask for its coordinator and then for its offsets again, as often as it is told that this is not its
     * coordinator. kafka-go leaves its group at that, and sarama soon gives up.
     */
    public boolean bearsARefusal(List<byte[]> subscriptions) {
        return this == JAVA
                || (this == UNNAMED && subscriptions.stream().allMatch(UnnamedLibrary::isOfPythonOrKafkajs));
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

    /** Whether it sends refused batches again in reverse. */
    public boolean resendsInReverse() {
        return this == JAVA;
    }

    /** No batch of such a client may be refused for the sake of another group of nodes. */
    public boolean needsABrokerForEachGroup() {
        return resendsInReverse();
    }

    /** In a new epoch, librdkafka gives up record by record, and cuts what is left into new batches. So may the others. */
    public boolean renumbersWholeBatches() {
        return this == JAVA;
    }

    /** Whether a new epoch may begin in one partition only, with no word that a batch was given up. */
    public boolean renumbersOnePartitionUnasked() {
        return this == JAVA;
    }

    /** Whether it sends new batches to a new leader while earlier ones are still stuck at a frozen one. */
    public boolean mayOvertakeAtANewLeader() {
        return this == JAVA;
    }

    /** Whether it has time for one question only, before it connects to a frozen leader again. */
    public boolean asksOnceBetweenTries() {
        return this == JAVA;
    }

    /** The Java client knows -1 alone. Others count on from whatever they are given, so theirs stays negative over the largest batch. */
    public long unknownOffset() {
        return this == JAVA ? -1 : -1_000_000;
    }

    /** Whether it names itself on every connection, and so has had an answer there before it asks anything else. */
    public boolean alwaysGreets() {
        return this != UNNAMED;
    }

    /** kafkajs stamps a retry anew, and chooses its partitions anew. */
    public boolean mayChangeARetry() {
        return this == UNNAMED;
    }

    /** kafkajs passes the numbers of a batch that it has given up to its next one. */
    public boolean mayLendItsNumbers() {
        return this == UNNAMED;
    }

    /** To kafkajs every leader and coordinator is broker 0, and it keeps its connection to that when the address changes. */
    public boolean mayKnowOneBrokerOnly() {
        return this == UNNAMED;
    }

    /** kafkajs looks offsets up where it has joined, and fetches on a connection of its own. */
    public boolean mayFetchElsewhere() {
        return this == UNNAMED;
    }

    /** Whether it goes on if it is hung up on at its question for a coordinator. kafkajs stops, and so does kcat if it knows no other broker. */
    public boolean bearsAHangUp(boolean knowsOtherBrokers) {
        return this == JAVA || (this != UNNAMED && knowsOtherBrokers);
    }
}
