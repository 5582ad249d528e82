package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.world.World;

/** Two groups of seven. The topic is in group 1, where six honest nodes are up and all know of it. */
class TopicHiddenWhileGroupZeroIsDownTest {
    private static final int HOME = 0;

    /** Tells clients that the governance log is empty. */
    private static final Behaviour HIDES_GOVERNANCE = new Behaviour() {
        @Override
        public List<ToClient> tell(ToClient answer) {
            return switch (answer) {
                case ToClient.Deliver deliver
                when deliver.range().partition() == Catalog.GOVERNANCE_PARTITION -> List.of();
                case ToClient.Heads heads ->
                    List.of(new ToClient.Heads(
                            heads.id(), List.of(new PartitionHeight(Catalog.GOVERNANCE_PARTITION, 0))));
                default -> List.of(answer);
            };
        }
    };

    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 7, 2, Tuning.DEFAULT);

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void aNewClientsMessageIsLogged(boolean homeLies, boolean isGroupZeroDown) {
        exchange.groups().forEach(SimulatedExchange::startAll);
        var topics = new ArrayList<Topic>();
        for (int i = 0; i < 2; i++) {
            int count = i + 1;
            exchange.createTopic("topic-" + i, 1, 1, topics::add);
            exchange.runUntil(() -> topics.size() == count);
        }
        Topic topic = topics.getLast();
        assertThat(topic.groups()).containsExactly(1);
        exchange.runFor(World.SECOND);
        exchange.groups().forEach(group -> group.runUntilCaughtUp(group.machines()));
        if (homeLies) {
            exchange.group(1).member(HOME).setBehaviour(HIDES_GOVERNANCE);
        }
        if (isGroupZeroDown) {
            exchange.cutPowerEverywhere();
        }

        Publication release = exchange.publisherAt(HOME, true).publish(topic, 0, "release", 0);

        assertThat(exchange.reaches(release::isAcknowledged, 600 * World.SECOND))
                .as("acknowledged within ten minutes")
                .isTrue();
    }

    /** Whichever of the two following groups the client asks first, in one of the cases that one is down too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soIsItWhileAnotherFollowingGroupIsDownToo(int group) {
        var three = new SimulatedExchange(new World(1, null), 4, 3, Tuning.DEFAULT);
        three.groups().forEach(SimulatedExchange::startAll);
        var topics = new ArrayList<Topic>();
        for (int i = 0; i < 3; i++) {
            int count = i + 1;
            three.createTopic("topic-" + i, 1, 1, topics::add);
            three.runUntil(() -> topics.size() == count);
        }
        assertThat(topics.get(group).groups()).containsExactly(group);
        three.runFor(World.SECOND);
        three.cutPowerEverywhere();
        three.group(3 - group).cutPowerEverywhere();

        Publication release = three.publisherAt(HOME, true).publish(topics.get(group), 0, "release", 0);

        assertThat(three.reaches(release::isAcknowledged, 30 * World.SECOND)).isTrue();
    }
}
