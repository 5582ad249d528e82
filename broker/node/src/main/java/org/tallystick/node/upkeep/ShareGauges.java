package org.tallystick.node.upkeep;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.tallystick.consensus.SharesInUse;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;

/** Shows in the node's meters how much each member has used of its shares. */
public final class ShareGauges {
    private final ReplicaInbox inbox;
    private final MeterRegistry meters;
    private volatile List<SharesInUse> latest = List.of();

    public ShareGauges(Seat seat, ReplicaInbox inbox, MeterRegistry meters) {
        this.inbox = inbox;
        this.meters = meters;
        for (int member = 0; member < seat.size(); member++) {
            show(seat, "disk", member, SharesInUse::disk);
            show(seat, "governance-apps", member, SharesInUse::governanceByApps);
            show(seat, "governance-authority", member, SharesInUse::governanceByAuthority);
        }
    }

    private void show(Seat seat, String name, int member, Function<SharesInUse, SharesInUse.Share> share) {
        Gauge.builder(
                        "shares." + name + ".used-bytes",
                        () -> latest.isEmpty()
                                ? 0
                                : share.apply(latest.get(member)).usedBytes())
                .tags(Meters.about(seat, member))
                .register(meters);
        Gauge.builder(
                        "shares." + name + ".limit-bytes",
                        () -> latest.isEmpty()
                                ? 0
                                : share.apply(latest.get(member)).limitBytes())
                .tags(Meters.about(seat, member))
                .register(meters);
    }

    public void start(Worker timer) {
        inbox.poll(timer, Duration.ofSeconds(1), replica -> latest = replica.sharesInUse());
    }
}
