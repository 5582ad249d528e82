package org.tallystick.node.console;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Leadership;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.ReplicaLoad;

/**
 * What the console asks for twice a second: this node's word about itself, its peers and its partitions' leaders.
 *
 * @param problem what is wrong with this node itself
 * @param isCutOff it hears no quorum, so it cannot tell a halted group from a fault of its own links
 */
record Overview(
        String exchange,
        String fingerprint,
        int epoch,
        int group,
        int groups,
        int self,
        int quorum,
        long nowMillis,
        @Nullable String problem,
        @Nullable String halt,
        boolean isCutOff,
        @Nullable String noneToSpare,
        @Nullable String nearlyFull,
        long governanceHeight,
        int cases,
        List<Peer> members,
        Leadership leadership,
        List<TrafficHistory.Second> seconds,
        Map<String, Long> counters) {

    /** @param offences its forged or malformed messages to this node, and its rival proposals */
    record Peer(
            String name,
            String address,
            boolean hasLeft,
            boolean isHeard,
            boolean isVoting,
            boolean isSlow,
            boolean isShunned,
            long offences,
            boolean isProvenLiar) {}

    static Overview of(
            Seat seat,
            Roster roster,
            HealthSampler healthSampler,
            int cases,
            Leadership leadership,
            List<TrafficHistory.Second> seconds,
            Map<String, Long> counters) {
        ReplicaStatus status = healthSampler.status();
        List<Peer> members = IntStream.range(0, seat.size())
                .mapToObj(member -> new Peer(
                        roster.lastNameOf(member),
                        roster.group(seat.groupId()).node(member).peerAddress().toString(),
                        !seat.generation().hasSeat(member),
                        member == seat.member() || status.alive().get(member),
                        status.voting().get(member),
                        status.slow().get(member),
                        counters.getOrDefault("peers.shunned." + member, 0L) > 0,
                        counters.getOrDefault("peers.messages-rejected." + member, 0L)
                                + counters.getOrDefault("peers.equivocations." + member, 0L),
                        counters.getOrDefault("evidence.cases." + member, 0L) > 0))
                .toList();
        return new Overview(
                roster.name(),
                roster.exchange().toString(),
                roster.epoch(),
                seat.groupId(),
                roster.groups().size(),
                seat.member(),
                seat.quorum(),
                System.currentTimeMillis(),
                healthSampler.whyNotTakingPart().orElse(null),
                healthSampler.whyHalted().orElse(null),
                status.standing() == Standing.CUT_OFF,
                healthSampler.whyNoneToSpare(status).orElse(null),
                ReplicaLoad.warningAt(counters.getOrDefault(ReplicaLoad.PERCENT, 0L))
                        .map(text -> text + " " + ReplicaLoad.ADVICE)
                        .orElse(null),
                status.governanceHeight(),
                cases,
                members,
                leadership,
                seconds,
                counters);
    }
}
