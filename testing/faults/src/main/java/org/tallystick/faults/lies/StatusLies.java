package org.tallystick.faults.lies;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.faults.Fault;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** Misleads an operator who asks for the member's status. */
public final class StatusLies {
    private static final long HUGE = (1L << 62) - 1;

    private StatusLies() {}

    public static NodeStatus told(LyingMember lyingMember, NodeStatus truth) {
        if (lyingMember.switches().isOn(Fault.FEIGN_HEALTH)) {
            lyingMember.switches().fire(Fault.FEIGN_HEALTH, 1);
            return new NodeStatus(
                    Standing.CURRENT,
                    truth.partitions(),
                    0,
                    0,
                    lyingMember.seat().size(),
                    0,
                    0,
                    truth.certifiedBatches(),
                    truth.governanceHeight(),
                    truth.alive(),
                    truth.ledBy(),
                    truth.counters(),
                    truth.views());
        }
        if (lyingMember.switches().isOn(Fault.FEIGN_TROUBLE)) {
            lyingMember.switches().fire(Fault.FEIGN_TROUBLE, 1);
            var counters = new TreeMap<>(truth.counters());
            counters.replaceAll((_, _) -> lyingMember.member() % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
            for (int member = 0; member < lyingMember.seat().size(); member++) {
                counters.put("peers.messages-rejected." + member, 1L);
                counters.put("peers.shunned." + member, 1L);
            }
            int most = Integer.MAX_VALUE;
            return new NodeStatus(
                    Standing.CURRENT, 0, most, most, 0, HUGE, HUGE, 0, 0, List.of(), List.of(), counters, Map.of());
        }
        return truth;
    }
}
