package org.tallystick.bench.run;

import java.io.IOException;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.broker.kafka.GatewayTarget;
import org.tallystick.bench.broker.kafka.KafkaTarget;
import org.tallystick.bench.broker.tallystick.TallystickTarget;
import org.tallystick.bench.folder.RunFolder;

/** The brokers that {@code --target} can name. */
final class Targets {
    private Targets() {}

    static BenchTarget named(String name) {
        return switch (name) {
            case "tallystick" -> new TallystickTarget();
            case "gateway" -> new GatewayTarget(false);
            case "one-gateway" -> new GatewayTarget(true);
            case "kafka" -> new KafkaTarget(false);
            case "kafka-fsync" -> new KafkaTarget(true);
            default ->
                throw new IllegalArgumentException("There is no target called '" + name
                        + "'. Use tallystick, gateway, one-gateway, kafka or kafka-fsync.");
        };
    }

    static BenchTarget of(RunFolder folder) throws IOException {
        return folder.plan().processPerGroup()
                ? new TallystickTarget(true)
                : named(folder.plan().target());
    }
}
