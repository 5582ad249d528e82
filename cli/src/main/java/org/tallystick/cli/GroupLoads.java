package org.tallystick.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.monitor.GroupHealth;
import org.tallystick.node.monitor.ReplicaLoad;

/** How busy each group is, for placing new partitions. Its rate and its bytes are the median of what its nodes say, so they lie between two honest ones. */
final class GroupLoads {
    // Less than this in a group counts for little, or an idle exchange would place its topics by chance.
    private static final long NOTABLE_MESSAGES_PER_SECOND = 100;
    private static final long NOTABLE_BYTES = 1024L * Limits.MIB;

    private record Load(int group, long messagesPerSecond, long bytes, long partitions) {}

    private final List<Load> loads = new ArrayList<>();
    private final int groupCount;

    /**
     * A group that does not certify is left out.
     *
     * @param placements the partitions are counted by these, since a group hears of a new topic only a moment later
     */
    GroupLoads(Roster roster, List<MemberStatus> nodes, List<Placement> placements) {
        var exchange = new ExchangeStatus(roster, nodes);
        groupCount = roster.groups().size();
        for (int group = 0; group < groupCount; group++) {
            GroupHealth health = exchange.healthOf(group);
            if (health.isCertifying()) {
                List<NodeStatus> answers = health.answers();
                loads.add(new Load(
                        group,
                        median(answers, node -> node.counters().getOrDefault("messages.recent-rate", 0L)),
                        median(
                                answers,
                                node -> IntStream.range(0, roster.members().size())
                                        .mapToLong(member ->
                                                node.counters().getOrDefault("shares.disk.used-bytes." + member, 0L))
                                        .sum()),
                        partitionsIn(group, placements)));
            }
        }
    }

    static GroupLoads ask(TallyClient client) {
        // The governance log also names the added groups, so it is read first.
        List<Placement> placements = client.governance()
                .read(catalog -> catalog.topics().stream()
                        .flatMap(topic -> topic.placements().stream())
                        .toList())
                .join()
                .value();
        List<MemberStatus> nodes = client.status(false).join();
        return new GroupLoads(client.roster(), nodes, placements);
    }

    private static long partitionsIn(int group, List<Placement> placements) {
        return placements.stream()
                .mapToLong(placement -> placement.countIn(group))
                .sum();
    }

    /** What more than f of the group's replicas reach, so that liars cannot make it up. */
    static long replicaPercent(GroupHealth health, int maxFaulty) {
        return health.answers().stream()
                .map(node -> node.counters().getOrDefault(ReplicaLoad.PERCENT, 0L))
                .sorted(Comparator.reverseOrder())
                .skip(maxFaulty)
                .findFirst()
                .orElse(0L);
    }

    private static long median(List<NodeStatus> answers, ToLongFunction<NodeStatus> figure) {
        return answers.stream()
                .mapToLong(figure)
                .sorted()
                .skip(answers.size() / 2)
                .findFirst()
                .orElseThrow();
    }

    /** False if every group is up and nearly idle. The governance log's own rule, by the count of partitions, is then as good. */
    boolean isTelling() {
        return !loads.isEmpty()
                && (loads.size() < groupCount
                        || loads.stream()
                                .anyMatch(load -> load.messagesPerSecond >= NOTABLE_MESSAGES_PER_SECOND
                                        || load.bytes >= NOTABLE_BYTES));
    }

    /**
     * Those whose shares of the messages, the bytes and the partitions add up to the least. A new topic has no messages yet, so without
     * the last share, all that are created in a row would go to one group.
     */
    List<Integer> least(int count) {
        ToDoubleFunction<Load> messages = shareOf(Load::messagesPerSecond, NOTABLE_MESSAGES_PER_SECOND);
        ToDoubleFunction<Load> bytes = shareOf(Load::bytes, NOTABLE_BYTES);
        ToDoubleFunction<Load> partitions = shareOf(Load::partitions, 1);
        return loads.stream()
                .sorted(Comparator.comparingDouble(load ->
                        messages.applyAsDouble(load) + bytes.applyAsDouble(load) + partitions.applyAsDouble(load)))
                .limit(count)
                .map(Load::group)
                .toList();
    }

    private ToDoubleFunction<Load> shareOf(ToLongFunction<Load> figure, long notable) {
        double total = Math.max(
                notable * loads.size(), loads.stream().mapToLong(figure).sum());
        return load -> figure.applyAsLong(load) / total;
    }
}
