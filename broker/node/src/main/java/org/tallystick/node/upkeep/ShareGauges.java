package org.tallystick.node.upkeep;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.tallystick.consensus.SharesInUse;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Statistics;
import org.tallystick.node.work.Worker;

/** Shows in the node's statistics how much each member has used of its shares. */
public final class ShareGauges {
    private final ReplicaInbox inbox;
    private final Statistics statistics;
    private volatile List<SharesInUse> latest = List.of();

    public ShareGauges(int members, ReplicaInbox inbox, Statistics statistics) {
        this.inbox = inbox;
        this.statistics = statistics;
        for (int member = 0; member < members; member++) {
            show("disk", member, SharesInUse::disk);
            show("governance-apps", member, SharesInUse::governanceByApps);
            show("governance-authority", member, SharesInUse::governanceByAuthority);
        }
    }

    private void show(String name, int member, Function<SharesInUse, SharesInUse.Share> share) {
        statistics.gauge(
                "shares." + name + ".used-bytes." + member,
                () -> latest.isEmpty() ? 0 : share.apply(latest.get(member)).usedBytes());
        statistics.gauge(
                "shares." + name + ".limit-bytes." + member,
                () -> latest.isEmpty() ? 0 : share.apply(latest.get(member)).limitBytes());
    }

    public void start(Worker timer) {
        inbox.poll(timer, Duration.ofSeconds(1), replica -> latest = replica.sharesInUse());
    }
}
