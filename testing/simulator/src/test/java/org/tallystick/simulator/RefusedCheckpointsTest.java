package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.world.World;

/** A bare quorum's clocks are seconds apart, so a leader's checkpoints of a brief topic stay uncertified. The window is small. */
class RefusedCheckpointsTest {
    private static final Tuning REAL = Tuning.DEFAULT;

    private final SimulatedExchange exchange = new SimulatedExchange(
            new World(1, null),
            4,
            new Tuning(
                    REAL.paceMicros(),
                    REAL.heartbeatMicros(),
                    REAL.silenceMicros(),
                    REAL.minPatienceMicros(),
                    REAL.probationMicros(),
                    REAL.clockToleranceMillis(),
                    16 * Limits.KIB));

    private Topic topicOf(String name, int partitions, Retention retention) {
        exchange.createTopic(name, partitions, retention, 0, _ -> {});
        exchange.runUntil(() -> exchange.context().checker().placedTopic(name).isPresent());
        return exchange.context().checker().placedTopic(name).orElseThrow();
    }

    @Test
    void theyHoldUpNoMessageOfAnotherTopic() {
        assertThatAnotherTopicGoesOn(0);
    }

    @Test
    void norDoTheRecordsThatWaitBehindThem() {
        assertThatAnotherTopicGoesOn(48);
    }

    private void assertThatAnotherTopicGoesOn(int recordsBehindThem) {
        exchange.startAll();
        Topic brief = topicOf("brief", 48, new Retention(3_000, Retention.UNLIMITED));
        Topic lasting = topicOf("lasting", 4, Retention.DEFAULT);
        PublisherApp desk = exchange.publisherAt(0, true);
        exchange.member(3).cutPower();
        exchange.member(2).clock().setDateError(-15_000);
        exchange.runFor(10 * World.SECOND);
        IntStream.range(0, 48).forEach(index -> desk.publish(brief, index, "price " + index, 10));
        exchange.runUntilAppsAreDone();

        var checkpoints = new HashSet<Batch>();
        var accusations = new ArrayList<Heartbeat>();
        exchange.network().tap((_, message) -> {
            if (message instanceof Proposal proposal) {
                proposal.entries().stream()
                        .map(Proposal.Entry::batch)
                        .filter(batch -> batch.checkpoint() != null)
                        .forEach(checkpoints::add);
            } else if (message instanceof Heartbeat beat && (beat.opinion().accused() & 0b111) != 0) {
                accusations.add(beat);
            }
        });
        exchange.runUntil(() -> !checkpoints.isEmpty());
        exchange.runFor(World.SECOND / 2);
        assertThat(checkpoints)
                .as("checkpoints are refused")
                .anyMatch(batch -> exchange.member(0).height(batch.partition()) < batch.height());
        for (int index = 0; index < recordsBehindThem; index++) {
            desk.publish(brief, index, "next price " + index, 1000);
            exchange.runFor(World.MILLISECOND);
        }

        List<Publication> sent = IntStream.range(0, 4)
                .mapToObj(index -> desk.publish(lasting, index, "release " + index, 10))
                .toList();
        exchange.runFor(100 * World.MILLISECOND);

        assertThat(sent).allMatch(Publication::isAcknowledged);
        exchange.runFor(World.SECOND);
        assertThat(accusations).isEmpty();
    }
}
