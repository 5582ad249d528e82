package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.world.SimulatedMembers;

/** An app starts a second process under one publisher ID, while its first publishes without a pause. */
class RestartedPublisherTest extends SevenMemberStory {
    private static final PublisherOptions NAMED = PublisherOptions.DEFAULT.withInstance(1);

    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");
    private final TestPublisher older = new TestPublisher(exchange, teller, NAMED);
    private int ticks;

    RestartedPublisherTest() {
        exchange.context()
                .checker()
                .apps()
                .expectRivalProcessesOf(teller.credential().app());
        exchange.network().setLatency(SECOND / 50);
        older.send(releases, 0, "first").await();
        tickUntil(() -> false, 3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierProcessThatNeverPausesDoesNotKeepItsSuccessorWaiting(boolean reachesOnlyAnotherMember) {
        TestPublisher successor = startSuccessor(
                reachesOnlyAnotherMember ? ClientOptions.DEFAULT.withOnlyMember(INSURER) : ClientOptions.DEFAULT);

        tickUntil(() -> successor.isDone() && !older.failures.isEmpty(), 10 * SECOND);

        assertThat(successor.receipts).hasSize(1);
        assertThat(older.failures.values()).map(ClientException::failure).contains(Failure.FENCED);
    }

    @Test
    @KnownBug("KC-21")
    void norDoesOneWhoseHomeIgnoresTheSuccessorsTurn() {
        exchange.member(EAST_BANK).setBehaviour(new Behaviour() {
            @Override
            public List<PeerMessage> hear(int peer, PeerMessage message) {
                return peer == INSURER && message instanceof Relay ? List.of() : List.of(message);
            }
        });

        anEarlierProcessThatNeverPausesDoesNotKeepItsSuccessorWaiting(true);
    }

    /** The other members know of no turn, so they would blame a leader that gave way. */
    @Test
    void aTurnThatIsShownOnlyToTheLeaderDoesNotDeposeIt() {
        int leader = exchange.leaderOf(releases.partitionId(0));
        exchange.member(INSURER).setBehaviour(new Behaviour() {
            @Override
            public List<PeerMessage> say(int peer, PeerMessage message) {
                return peer != leader && message instanceof Relay ? List.of() : List.of(message);
            }
        });
        var shown = new HashSet<Relay>();
        exchange.network().block((from, to, message) -> {
            if (from.member() == INSURER && message instanceof Relay relay) {
                shown.add(relay);
            }
            return false;
        });
        TestPublisher successor = startSuccessor(ClientOptions.DEFAULT.withOnlyMember(INSURER));
        tickUntil(() -> shown.size() >= 2, 10 * SECOND);
        successor.process.kill();

        tickUntil(() -> exchange.leaderOf(releases.partitionId(0)) != leader, 5 * SECOND);

        assertThat(shown).hasSizeGreaterThan(1);
        assertThat(exchange.leaderOf(releases.partitionId(0))).isEqualTo(leader);
    }

    @Test
    void aSuccessorThatDiesInItsTurnCostsTheEarlierProcessOnlyTime() {
        var shown = new HashSet<Relay>();
        exchange.network().block((from, to, message) -> {
            if (from.member() == INSURER && to.member() == EAST_BANK && message instanceof Relay relay) {
                shown.add(relay);
            }
            return false;
        });
        TestPublisher successor = startSuccessor(ClientOptions.DEFAULT.withOnlyMember(INSURER));
        tickUntil(() -> shown.size() >= 2, 10 * SECOND);
        successor.process.kill();
        tickUntil(() -> false, 3 * SECOND);
        assertThat(older.receipts).as("it is giving way").hasSizeLessThan(ticks - 100);

        assertThat(exchange.reaches(older::isDone, 15 * SECOND)).isTrue();
        assertThat(older.failures).isEmpty();
    }

    private TestPublisher startSuccessor(ClientOptions options) {
        return new TestPublisher(exchange, new AppProcess(exchange.context(), teller, options), NAMED)
                .send(releases, 0, "taken over");
    }

    private void tickUntil(BooleanSupplier isOver, long limitMicros) {
        for (long end = nowMicros() + limitMicros; nowMicros() < end && !isOver.getAsBoolean(); ) {
            older.send(releases, 0, "tick " + ticks++);
            exchange.runFor(SECOND / 100);
        }
    }
}
