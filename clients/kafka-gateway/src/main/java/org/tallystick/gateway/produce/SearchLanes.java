package org.tallystick.gateway.produce;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.StepQueue;

/** Bounds how many partitions are searched at once, since each search is a subscriber. Thread-safe. */
final class SearchLanes {
    private static final int AT_ONCE = 8;

    private final List<StepQueue> lanes;

    SearchLanes(Executor thread) {
        this.lanes = Stream.generate(() -> new StepQueue(thread)).limit(AT_ONCE).toList();
    }

    <T> CompletableFuture<T> inTurn(TopicPartition partition, Supplier<CompletableFuture<T>> search) {
        return lanes.get(Math.floorMod(partition.hashCode(), AT_ONCE)).then(search);
    }
}
