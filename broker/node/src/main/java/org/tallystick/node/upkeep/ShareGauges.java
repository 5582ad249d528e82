package org.tallystick.node.upkeep;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.PublisherIdsInUse;
import org.tallystick.consensus.SharesInUse;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;

/** Shows how much each member has used of its shares, and which proposals await this one. It warns if the budgets of publisher IDs would not fit the heap. */
public final class ShareGauges {
    private static final Logger LOG = LoggerFactory.getLogger(ShareGauges.class);

    /** The replica's row and the store's, and their copies in the newest blocks and in the state file that is being written. */
    private static final int HEAP_BYTES_PER_ROW = 250;

    private final Seat seat;
    /** This group's part of the node's heap. */
    private final long heapBytes;

    private final ReplicaInbox inbox;
    private final MeterRegistry meters;
    private volatile List<SharesInUse> shares = List.of();
    private volatile List<PublisherIdsInUse> ids = List.of();
    private volatile long proposalsAwaitingVote;
    private boolean hasWarned;

    public ShareGauges(Seat seat, long heapBytes, ReplicaInbox inbox, MeterRegistry meters) {
        this.heapBytes = heapBytes;
        this.seat = seat;
        this.inbox = inbox;
        this.meters = meters;
        showBytes("disk", SharesInUse::disk);
        showOwn(
                "registers.percent",
                all -> 100 * all.registers().usedBytes() / all.registers().limitBytes());
        showBytes("governance-apps", SharesInUse::governanceByApps);
        showBytes("governance-authority", SharesInUse::governanceByAuthority);
        showOwn("app-bytes.fullest-percent", SharesInUse::fullestAppPercent);
        showOwn("publisher-ids.stock-percent", SharesInUse::rowStockPercent);
        Gauge.builder("proposals.awaiting-vote", () -> proposalsAwaitingVote).register(meters);
        show("publisher-ids.used", () -> ids, PublisherIdsInUse::rows);
        show("publisher-ids.limit", () -> ids, PublisherIdsInUse::budget);
        show("publisher-ids.fullest-percent", () -> ids, PublisherIdsInUse::fullestPercent);
    }

    /** For what only this node's member can do something about. */
    private void showOwn(String name, ToLongFunction<SharesInUse> value) {
        Gauge.builder(
                        "shares." + name,
                        () -> shares.isEmpty() ? Double.NaN : (double) value.applyAsLong(shares.get(seat.member())))
                .register(meters);
    }

    private void showBytes(String name, Function<SharesInUse, SharesInUse.Share> share) {
        show(name + ".used-bytes", () -> shares, all -> share.apply(all).usedBytes());
        show(name + ".limit-bytes", () -> shares, all -> share.apply(all).limitBytes());
    }

    /** @param byMember empty until the replica has first been asked. A gauge is NaN until then, since 0 is a true limit too */
    private <T> void show(String name, Supplier<List<T>> byMember, ToLongFunction<T> value) {
        for (int member : seat.seats().toArray()) {
            Supplier<Number> reading = () -> byMember.get().isEmpty()
                    ? Double.NaN
                    : (double) value.applyAsLong(byMember.get().get(member));
            Gauge.builder("shares." + name, reading).tags(Meters.about(member)).register(meters);
        }
    }

    public void start(Worker timer) {
        inbox.poll(
                timer,
                Duration.ofSeconds(1),
                replica -> shares = replica.gauges().sharesInUse());
        inbox.poll(
                timer,
                Duration.ofSeconds(5),
                replica -> proposalsAwaitingVote = replica.gauges().proposalsAwaitingVote());
        var count = new PublisherIdsInUse.Count(seat.size(), counted -> {
            ids = counted;
            warnIfTooLarge();
        });
        inbox.poll(
                timer,
                Duration.ofSeconds(5).dividedBy(PublisherIdsInUse.Count.MOST_STEPS),
                replica -> replica.gauges().countPublisherIds(count));
    }

    private void warnIfTooLarge() {
        long bytes = ids.stream().mapToLong(PublisherIdsInUse::budget).sum() * HEAP_BYTES_PER_ROW;
        if (bytes > heapBytes / 2 && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "If all members used up their budgets of publisher IDs in this group's partitions, that would take {} MiB,"
                            + " which is over half of its {} MiB of the heap. Give the node more, with -Xmx in TALLY_JAVA_OPTS.",
                    bytes / Limits.MIB,
                    heapBytes / Limits.MIB);
        }
    }
}
