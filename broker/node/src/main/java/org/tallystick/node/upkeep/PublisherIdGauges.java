package org.tallystick.node.upkeep;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.PublisherIdsInUse;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;

/** Shows how many publisher IDs each member's apps have here, and warns if their budgets together would not fit the heap. */
public final class PublisherIdGauges {
    private static final Logger LOG = LoggerFactory.getLogger(PublisherIdGauges.class);

    /** The replica's row and the store's, and their copies in the newest blocks and in the state file that is being written. */
    private static final int HEAP_BYTES_PER_ROW = 250;

    private final ReplicaInbox inbox;
    private volatile List<PublisherIdsInUse> latest = List.of();
    private boolean hasWarned;

    public PublisherIdGauges(Seat seat, ReplicaInbox inbox, MeterRegistry meters) {
        this.inbox = inbox;
        for (int member = 0; member < seat.size(); member++) {
            show(meters, seat, "used", member, PublisherIdsInUse::rows);
            show(meters, seat, "limit", member, PublisherIdsInUse::budget);
            show(meters, seat, "fullest-percent", member, PublisherIdsInUse::fullestPercent);
        }
    }

    private void show(
            MeterRegistry meters, Seat seat, String name, int member, ToLongFunction<PublisherIdsInUse> value) {
        Gauge.builder(
                        "shares.publisher-ids." + name,
                        () -> latest.isEmpty() ? 0 : value.applyAsLong(latest.get(member)))
                .tags(Meters.about(seat, member))
                .register(meters);
    }

    public void start(Worker timer) {
        inbox.poll(timer, Duration.ofSeconds(5), replica -> {
            latest = replica.publisherIdsInUse();
            warnIfTooLarge();
        });
    }

    private void warnIfTooLarge() {
        long bytes = latest.stream().mapToLong(PublisherIdsInUse::budget).sum() * HEAP_BYTES_PER_ROW;
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (bytes > heapBytes / 2 && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "If all members used up their budgets of publisher IDs in this node's partitions, that would take {} MiB,"
                            + " which is over half of its heap of {} MiB. Give it more, with -Xmx in TALLY_JAVA_OPTS.",
                    bytes / Limits.MIB,
                    heapBytes / Limits.MIB);
        }
    }
}
