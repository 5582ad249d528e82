package org.tallystick.simulator.app;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.World;

/** A guest with a client of its own making, which puts every kind of question about every topic. The audit of guests sees the answers. */
public final class PryingGuest {
    private static final long STAY_MICROS = 2 * World.SECOND;

    private PryingGuest() {}

    public static void askAbout(List<Topic> topics, GroupContext group, int member, AppId guest) {
        var connection = new SimulatedConnection(group, guest, member, new AnswerTap(_ -> {}));
        List<Integer> partitions = IntStream.concat(
                        IntStream.of(Catalog.GOVERNANCE_PARTITION),
                        topics.stream()
                                .mapToInt(
                                        topic -> topic.partitionId(group.dice().nextInt(topic.partitionCount()))))
                .boxed()
                .toList();
        var questions = new ArrayList<ToNode>(List.of(
                new ToNode.Credit(Limits.MIB),
                new ToNode.Subscribe(
                        1,
                        partitions.stream()
                                .map(partition -> new PartitionHeight(partition, 0))
                                .toList()),
                new ToNode.Watch(2, partitions),
                new ToNode.OwedHeadQuery(3, partitions),
                new ToNode.StatusQuery(4, true),
                new ToNode.ExcerptQuery(5)));
        int partition = group.dice().oneOf(partitions);
        questions.addAll(List.of(
                new ToNode.Fetch(6, partition, 0, 1L << 40, Limits.KIB),
                new ToNode.Locate(7, partition, 0),
                new ToNode.LocateTime(8, partition, 0),
                new ToNode.HeadProofQuery(9, partition),
                new ToNode.CheckpointQuery(10, partition, 0),
                new ToNode.SequenceQuery(14, new PublisherId(guest, 0), partition),
                new ToNode.FinalSequenceQuery(15, new PublisherId(guest, 0), partition)));
        for (Topic topic : topics) {
            questions.add(new ToNode.PlacementQuery(11, topic.name()));
            questions.add(new ToNode.GrowthQuery(12, topic.name(), 0));
            questions.add(new ToNode.EndsQuery(
                    13, topic.name(), group.founders().roster().exchange()));
        }
        questions.forEach(connection::send);
        group.world().after(STAY_MICROS, connection::close);
    }
}
