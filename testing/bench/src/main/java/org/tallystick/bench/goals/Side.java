package org.tallystick.bench.goals;

import java.util.Arrays;

/** What a run measures. */
enum Side {
    OURS("ours", "tallystick"),
    /** Another checkout of this project. */
    OLD("old", "tallystick"),
    KAFKA("kafka", "kafka"),
    KAFKA_FSYNC("kafka-fsync", "kafka-fsync"),
    /** No broker: what the disk alone can sync. */
    DISK("disk", "");

    final String label;
    /** The value of the runner's {@code --target}. */
    final String target;

    Side(String label, String target) {
        this.label = label;
        this.target = target;
    }

    static Side named(String label) {
        return Arrays.stream(values())
                .filter(side -> side.label.equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + label + "' is none of ours, old, kafka, kafka-fsync and disk."));
    }
}
