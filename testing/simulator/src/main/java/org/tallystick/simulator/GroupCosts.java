package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.NetworkCosts;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/**
 * What each node of a healthy exchange costs, in which every group has one topic that is published to and read.
 *
 * @param mostNeighbours the most other nodes that any node deals with
 * @param slowestSpreadMillis from a topic's creation until the last node has it on its disk
 */
record GroupCosts(
        int groups,
        int nodes,
        int mostNeighbours,
        double meanIdleBytesPerSecond,
        double mostIdleBytesPerSecond,
        double mostIdleMessagesPerSecond,
        long slowestSpreadMillis) {
    private static final int PARTITIONS = 7;
    private static final int IDLE_SECONDS = 5;

    /** Every invariant is checked meanwhile. */
    static GroupCosts measure(int members, int groups) {
        var world = new World(1, null);
        var exchange = new SimulatedExchange(world, members, groups, Tuning.DEFAULT);
        List<SimulatedMachine> nodes = exchange.groups().stream()
                .flatMap(group -> group.machines().stream())
                .toList();
        nodes.forEach(SimulatedMachine::start);
        exchange.runUntil(() -> nodes.stream().allMatch(SimulatedMachine::isVoting));

        var topics = new ArrayList<Topic>();
        IntStream.range(0, groups)
                .forEach(i -> exchange.createTopic("topic-" + i, PARTITIONS, i % members, topics::add));
        exchange.runUntil(() -> topics.size() == groups);
        long createdMicros = world.nowMicros();
        long height = exchange.context()
                .messageRecord()
                .log(Catalog.GOVERNANCE_PARTITION)
                .size();
        exchange.runUntil(() -> nodes.stream().allMatch(node -> node.height(Catalog.GOVERNANCE_PARTITION) >= height));
        long spreadMillis = (world.nowMicros() - createdMicros) / World.MILLISECOND;

        for (Topic topic : topics) {
            PublisherApp publisher = exchange.publisherAt(topic.groupOf(0) % members, true);
            IntStream.range(0, PARTITIONS)
                    .forEach(index -> publisher.publish(topic, index, topic.name() + "/" + index, 0));
            exchange.subscriberAt(0, topic);
        }
        exchange.runUntilAppsAreDone();
        exchange.runFor(World.SECOND);

        long[] bytesBefore =
                nodes.stream().mapToLong(node -> node.costs().bytes()).toArray();
        long[] messagesBefore =
                nodes.stream().mapToLong(node -> node.costs().messages()).toArray();
        exchange.runFor(IDLE_SECONDS * World.SECOND);
        DoubleSummaryStatistics bytes = rates(nodes, NetworkCosts::bytes, bytesBefore);
        return new GroupCosts(
                groups,
                nodes.size(),
                nodes.stream().mapToInt(node -> node.costs().neighbours()).max().orElseThrow(),
                bytes.getAverage(),
                bytes.getMax(),
                rates(nodes, NetworkCosts::messages, messagesBefore).getMax(),
                spreadMillis);
    }

    private static DoubleSummaryStatistics rates(
            List<SimulatedMachine> nodes, ToLongFunction<NetworkCosts> count, long[] before) {
        return IntStream.range(0, nodes.size())
                .mapToDouble(i -> (count.applyAsLong(nodes.get(i).costs()) - before[i]) / (double) IDLE_SECONDS)
                .summaryStatistics();
    }

    String describe() {
        return String.format(
                Locale.ROOT,
                "%d groups, %d nodes: at most %d neighbours; idle, a node sends %.0f bytes/s (at most %.0f, in %.1f messages); a new topic reaches all in %d ms",
                groups,
                nodes,
                mostNeighbours,
                meanIdleBytesPerSecond,
                mostIdleBytesPerSecond,
                mostIdleMessagesPerSecond,
                slowestSpreadMillis);
    }
}
