package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/** What the gateways promise a consumer group, checked as it happens. */
final class GroupAudit {
    final List<SimulatedConsumer> consumers = new ArrayList<>();

    private final GatewaySimulation simulation;
    private final long[] confirmed = new long[GatewaySimulation.PARTITIONS];
    private final long[] tried = new long[GatewaySimulation.PARTITIONS];

    GroupAudit(GatewaySimulation simulation) {
        this.simulation = simulation;
    }

    void onAssigned() {
        IntStream.range(0, GatewaySimulation.PARTITIONS)
                .forEach(partition -> assertThat(consumers)
                        .as("the owners of partition %d", partition)
                        .filteredOn(one -> one.owns(partition))
                        .hasSizeLessThan(2));
    }

    /** Returns what to call once the commit is confirmed. */
    Runnable beforeCommitting(int partition, long offset) {
        tried[partition] = Math.max(tried[partition], offset);
        return () -> confirmed[partition] = Math.max(confirmed[partition], offset);
    }

    /** Returns the check of the answer. */
    LongConsumer beforeResuming(int partition) {
        long least = confirmed[partition];
        return offset ->
                assertThat(offset).as("where partition %d resumes", partition).isBetween(least, tried[partition]);
    }

    /** Returns the offset after those records. */
    long onFetched(int partition, long offset, MemoryRecords records) {
        long next = offset;
        for (var record : records.records()) {
            assertThat(record.offset()).isEqualTo(next++);
            assertThat(record.hasValue() ? Utils.utf8(record.value()) : "")
                    .isEqualTo(simulation.logOf(partition).get((int) record.offset()));
        }
        return next;
    }

    boolean hasCommitted(List<Integer> ends) {
        return IntStream.range(0, GatewaySimulation.PARTITIONS)
                .allMatch(partition -> confirmed[partition] >= ends.get(partition));
    }
}
