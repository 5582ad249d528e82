package org.tallystick.fuzz;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** An app sends honest members edited copies of others' requests. They must keep every promise, and finish. */
final class LyingClientSubject implements Subject, Receiver {
    private static final SimulatedMembers.App ROGUE = Recording.FOUNDERS.app(0, "rogue");
    private static final long GAP_MICROS = 20 * World.MILLISECOND;

    @Override
    public List<byte[]> seeds() {
        return MessageEdits.seeds();
    }

    @Override
    public void run(byte[] input) {
        var messageEdits = new MessageEdits<>(input, ToNode::read);
        var requests = new ArrayDeque<ToNode>();
        script().forEach(request -> requests.addAll(messageEdits.apply(request)));
        var fuzzScenario = new FuzzScenario(Behaviour.HONEST);
        GroupContext context = fuzzScenario.exchange.context();
        var connections = new ArrayList<SimulatedConnection>();
        context.world().repeat(GAP_MICROS, () -> !requests.isEmpty(), () -> {
            if (fuzzScenario.publications.isEmpty()) {
                return;
            }
            if (connections.isEmpty() || connections.getLast().isClosed()) {
                connections.add(
                        new SimulatedConnection(context, ROGUE.credential().app(), 0, this));
            }
            connections.getLast().send(requests.remove());
        });
        fuzzScenario.play(input);
    }

    /** Every kind of request, four times over. */
    private static List<ToNode> script() {
        var publisher = new PublisherId(ROGUE.credential().app(), 0);
        var requests = new ArrayList<ToNode>();
        for (int partition = 0; partition < 4; partition++) {
            requests.addAll(List.of(
                    new ToNode.Subscribe(1, List.of(new PartitionHeight(partition, 0), new PartitionHeight(1, 1))),
                    new ToNode.Credit(1000),
                    new ToNode.SequenceQuery(2, publisher, partition),
                    new ToNode.Locate(3, partition, 1),
                    new ToNode.HeadQuery(4, List.of(partition, 1)),
                    new ToNode.OwedHeadQuery(4, List.of(partition, 1)),
                    new ToNode.Watch(4, List.of(partition, 1)),
                    new ToNode.HeadProofQuery(5, partition),
                    new ToNode.CheckpointQuery(8, partition, 1),
                    new ToNode.LocateTime(9, partition, 1),
                    new ToNode.Fetch(10, partition, 0, 5, 1000),
                    new ToNode.Unsubscribe(List.of(partition - partition % 2)),
                    new ToNode.StatusQuery(6, true),
                    new ToNode.Ping(7)));
        }
        // Last, because a node may hang up on an app that sends another's slices.
        Recording.HONEST.requests.stream()
                .filter(ToNode.Publish.class::isInstance)
                .forEach(requests::add);
        return requests;
    }

    @Override
    public void onMessage(ToClient message) {}

    @Override
    public void onMalformed(String problem) {
        throw new AssertionError("an honest node sent something malformed: " + problem);
    }

    @Override
    public void onClosed(String reason) {}
}
