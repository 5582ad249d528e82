package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.lie.SimulatedLiar;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.World;

/** Seven members that are up and have one topic. Its first partition is led by the north port. */
abstract class SevenMemberStory {
    static final int CUSTOMS = 0;
    static final int NORTH_PORT = 1;
    static final int SOUTH_PORT = 2;
    static final int SHIPPING_LINE = 3;
    static final int EAST_BANK = 4;
    static final int WEST_BANK = 5;
    static final int INSURER = 6;
    static final int RELEASES = 1;
    static final long SECOND = World.SECOND;

    final SimulatedExchange exchange = new SimulatedExchange(
            new World(1, Boolean.getBoolean("trace") ? System.out::println : null), 7, Tuning.DEFAULT);
    final Topic releases;
    final PublisherApp desk = exchange.publisherAt(CUSTOMS, true);

    SevenMemberStory() {
        this(_ -> {});
    }

    SevenMemberStory(Consumer<SimulatedMachine> beforeStart) {
        exchange.machines().forEach(beforeStart);
        exchange.startAll();
        releases = topicOf("releases", 1);
    }

    final Topic topicOf(String name, int partitions) {
        return topicOf(name, partitions, Retention.DEFAULT);
    }

    final Topic topicOf(String name, int partitions, Retention retention) {
        var created = new ArrayList<Topic>();
        exchange.createTopic(name, partitions, retention, CUSTOMS, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        // Its partitions exist only once the next checkpoint has placed them.
        exchange.runUntil(() -> exchange.context().checker().placedTopic(name).isPresent());
        exchange.runUntilCaughtUp(exchange.machines());
        return created.getFirst();
    }

    final SimulatedMachine member(int member) {
        return exchange.member(member);
    }

    final List<SimulatedMachine> members(int... members) {
        return Arrays.stream(members).mapToObj(this::member).toList();
    }

    final SimulatedLiar liar(int member, Lie... lies) {
        return exchange.conspiracy().recruit(member(member), List.of(lies), 1);
    }

    final void victimsAre(Integer... members) {
        exchange.conspiracy().targets(List.of(members));
    }

    final Publication publish(String text) {
        return desk.publish(releases, 0, text, 10);
    }

    final Publication publishAndWait(String text) {
        Publication publication = publish(text);
        exchange.runUntil(publication::isAcknowledged);
        return publication;
    }

    final void publishEverywhereAndWait(Topic topic, String text) {
        IntStream.range(0, topic.partitionCount()).forEach(index -> desk.publish(topic, index, text + " " + index, 10));
        exchange.runUntilAppsAreDone();
    }

    /** All the releases, as a new subscriber that starts at this member gets them. */
    final List<String> readAt(int home) {
        SubscriberApp subscriber = exchange.subscriberAt(home, releases);
        exchange.runUntilAppsAreDone();
        return subscriber.texts();
    }

    /** Only the honest members' votes: liars find a way. */
    final Runnable loseVotes(Phase phase, List<SimulatedMachine> onTheWayTo) {
        return exchange.network()
                .block((from, to, message) ->
                        from.isHonest() && onTheWayTo.contains(to) && VoteFilter.carries(message, phase));
    }

    /** Collects the messages of this kind that the member sends from now on. */
    final <M extends PeerMessage> Set<M> messagesFrom(int member, Class<M> kind) {
        var sent = new LinkedHashSet<M>();
        exchange.network().tap((from, message) -> {
            if (from.member() == member && kind.isInstance(message)) {
                sent.add(kind.cast(message));
            }
        });
        return sent;
    }

    /** Collects the statements of this kind that the member signs from now on. */
    final <S extends Statement> List<S> statementsOf(int member, Class<S> kind) {
        var signed = new ArrayList<S>();
        exchange.network().tap((from, message) -> {
            if (from.member() == member && message instanceof Envelope envelope) {
                envelope.statements().stream()
                        .filter(kind::isInstance)
                        .map(kind::cast)
                        .forEach(signed::add);
            }
        });
        return signed;
    }

    final void assertHappened(Enum<?>... events) {
        for (Enum<?> event : events) {
            assertThat(exchange.count(event)).as(Coverage.nameOf(event)).isPositive();
        }
    }

    final long nowMicros() {
        return exchange.context().world().nowMicros();
    }

    /** True for what a view starts from, whether the short way or the long. */
    static boolean startsAView(PeerMessage message) {
        return message instanceof NewViews
                || (message instanceof Envelope envelope
                        && envelope.statements().stream().anyMatch(Statement.LockHeight.class::isInstance));
    }
}
