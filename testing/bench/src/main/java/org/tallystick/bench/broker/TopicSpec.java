package org.tallystick.bench.broker;

import org.jspecify.annotations.Nullable;

/**
 * @param firstPartition the runner's number for the topic's partition 0; it numbers all partitions topic by topic
 * @param retentionSeconds how long messages must stay readable, or null for ever
 * @param publishers each is an app of a member that is drawn at random
 */
public record TopicSpec(
        String name,
        int firstPartition,
        int partitions,
        @Nullable Double retentionSeconds,
        double expectedMessages,
        int publishers) {}
