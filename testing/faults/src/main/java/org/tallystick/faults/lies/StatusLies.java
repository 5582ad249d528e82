package org.tallystick.faults.lies;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** Misleads an operator who asks for the member's status. */
final class StatusLies {
    private static final long HUGE = (1L << 62) - 1;

    private StatusLies() {}

    /** It says that it votes, and that nothing waits. */
    static NodeStatus healthy(Seat seat, NodeStatus truth) {
        return new NodeStatus(
                Standing.CURRENT,
                truth.partitions(),
                0,
                0,
                seat.size(),
                0,
                0,
                truth.certifiedBatches(),
                truth.governanceHeight(),
                truth.alive(),
                truth.ledBy(),
                truth.counters(),
                truth.views());
    }

    /** It says that all is broken, and accuses everybody. */
    static NodeStatus troubled(Seat seat, NodeStatus truth) {
        var counters = new TreeMap<>(truth.counters());
        counters.replaceAll((_, _) -> seat.member() % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
        for (int member = 0; member < seat.size(); member++) {
            counters.put("peers.messages-rejected." + member, 1L);
            counters.put("peers.shunned." + member, 1L);
        }
        int most = Integer.MAX_VALUE;
        return new NodeStatus(
                Standing.CURRENT, 0, most, most, 0, HUGE, HUGE, 0, 0, List.of(), List.of(), counters, Map.of());
    }
}
