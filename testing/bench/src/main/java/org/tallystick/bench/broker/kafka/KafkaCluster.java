package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A cluster's identity, and each member's two addresses as host:port. */
record KafkaCluster(String id, List<String> brokers, List<String> controllers) {
    private static final String FILE = "kafka-cluster.txt";

    static KafkaCluster read(Path folder) throws IOException {
        List<String> lines = Files.readAllLines(folder.resolve(FILE));
        return new KafkaCluster(
                lines.get(0),
                List.of(lines.get(1).split(",")),
                List.of(lines.get(2).split(",")));
    }

    void write(Path folder) throws IOException {
        Files.write(folder.resolve(FILE), List.of(id, bootstrap(), String.join(",", controllers)));
    }

    String bootstrap() {
        return String.join(",", brokers);
    }
}
