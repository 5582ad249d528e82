package org.tallystick.simulator.app;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.invariant.HonestMembers;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Asks all members of a group where a topic ends, as an export of a period does. No quorum of their words may leave out a certified batch. */
public final class EndsAsker {
    private static final long STAY_MICROS = 5 * World.SECOND;

    private final GroupContext group;
    private final List<Integer> partitions;

    /** Of each partition, the last batch that was certified before the question. */
    private final List<Optional<Batch>> heads;

    /** By partition, how many honest words have left that out. */
    private final int[] shortWords;

    /** Only words of this generation or a later one are counted, so an earlier quorum is not theirs. */
    private final int askedIn;

    private EndsAsker(Topic topic, GroupContext group) {
        this.group = group;
        partitions = topic.placements().stream()
                .flatMapToInt(
                        placement -> placement.partitionsIn(group.founders().group()))
                .boxed()
                .toList();
        heads = partitions.stream()
                .map(partition ->
                        group.messageRecord().log(partition).reversed().stream().findFirst())
                .toList();
        shortWords = new int[partitions.size()];
        askedIn = group.checker().honestMembers().generation();
    }

    public static void ask(Topic topic, GroupContext group, AppId reader) {
        var asker = new EndsAsker(topic, group);
        for (int member : group.members()) {
            ask(topic, group, reader, member, asker::onAnswer);
        }
    }

    /** Asks one member, and judges nothing. */
    public static void ask(Topic topic, GroupContext group, AppId reader, int member, Consumer<ToClient> answers) {
        var connection = new SimulatedConnection(group, reader, member, new AnswerTap(answers));
        connection.send(
                new ToNode.EndsQuery(1, topic.name(), group.founders().roster().exchange()));
        group.world().after(STAY_MICROS, connection::close);
    }

    /** A node with an earlier roster may be a retired one, which a period's verifier tells by its key. */
    private void onAnswer(ToClient answer) {
        HonestMembers members = group.checker().honestMembers();
        if (!(answer instanceof ToClient.Ends(long _, TopicEnds word))
                || !members.isHonest(word.member())
                || word.epoch() < group.keyring().latest().epoch()) {
            return;
        }
        group.world().coverage().count(Milestone.END_OF_A_TOPIC_SIGNED);
        for (int i = 0; i < partitions.size(); i++) {
            Batch head = heads.get(i)
                    .filter(batch -> !group.messageRecord().wasEverLost(batch.hash()))
                    .orElse(null);
            if (head != null && (i >= word.heights().size() || word.heights().get(i) < head.height())) {
                Invariant.NO_QUORUM_DENIES_AN_ACKNOWLEDGEMENT.require(
                        !members.isQuorumWithLiarsSince(askedIn, ++shortWords[i]),
                        () -> "a quorum's words on where the topic ends leave out " + TraceFormat.batch(head));
            }
        }
    }
}
