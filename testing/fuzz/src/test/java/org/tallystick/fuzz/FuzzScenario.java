package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * A short life of a simulated exchange, with a leader change, a restart and a catch-up in it. The simulator checks
 * every promise all the while, and at the end that everything was acknowledged and delivered.
 */
final class FuzzScenario {
    static final int MEMBERS = 4;

    /** The one member whose conduct a subject chooses. One publisher and one subscriber are at home there. */
    static final int SUSPECT = 1;

    private static final int RESTARTING = 2;

    final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), MEMBERS, Tuning.DEFAULT);
    final List<Publication> publications = new ArrayList<>();

    FuzzScenario(Behaviour suspectsBehaviour) {
        exchange.member(SUSPECT).setBehaviour(suspectsBehaviour);
    }

    static Envelope signedBySuspect(List<Statement> statements) {
        SimulatedMembers founders = SimulatedMembers.of(MEMBERS);
        return Envelope.sign(
                founders.roster(), 0, SUSPECT, founders.nodeKeys(SUSPECT).signing(), statements);
    }

    /** An even number of edits chooses one plot, and an odd number the other. */
    void play(byte[] input) {
        if (input.length / MessageEdits.EDIT_BYTES % 2 == 0) {
            playWithTrimming();
        } else {
            play();
        }
    }

    /** A member is away while the log is trimmed, and so are a subscriber and a publisher's memory. */
    void playWithTrimming() {
        exchange.startAll();
        var topics = new ArrayList<Topic>();
        exchange.createTopic("brief", 2, new Retention(1000, Retention.UNLIMITED), 0, topics::add);
        exchange.runUntil(() -> !topics.isEmpty());
        Topic topic = topics.getFirst();
        PublisherApp publisher = exchange.publisherAt(SUSPECT, true);
        publishEverywhere(List.of(publisher), topic);
        exchange.runUntilAppsAreDone();

        exchange.member(RESTARTING).cutPower();
        publishEverywhere(List.of(publisher), topic);
        // The suspect's votes are needed for this, and it may withhold them.
        exchange.reaches(
                () -> exchange.context().messageRecord().trimmedOffsets(topic.partitionId(0)) >= 2, 15 * World.SECOND);
        restartWithOnlyTheSuspectAsSource();
        exchange.subscriberAt(SUSPECT, topic);
        exchange.browseAt(SUSPECT, topic, 0);
        publisher.restart();
        publisher.resend(publications.getFirst());
        publishEverywhere(List.of(publisher), topic);
        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(exchange.honest());
    }

    void play() {
        exchange.startAll();
        var topics = new ArrayList<Topic>();
        exchange.createTopic("releases", MEMBERS, 0, topics::add);
        exchange.runUntil(() -> !topics.isEmpty());
        Topic topic = topics.getFirst();
        List<PublisherApp> publishers = List.of(exchange.publisherAt(0, true), exchange.publisherAt(SUSPECT, true));
        SubscriberApp subscriber = exchange.subscriberAt(SUSPECT, topic);
        publishEverywhere(publishers, topic);
        exchange.runFor(200 * World.MILLISECOND);

        exchange.member(RESTARTING).cutPower();
        publishers.getLast().restart();
        publishEverywhere(publishers, topic);
        exchange.runFor(1500 * World.MILLISECOND);

        restartWithOnlyTheSuspectAsSource();
        subscriber.restart();
        publishEverywhere(publishers, topic);
        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(exchange.honest());
    }

    /** Otherwise an honest peer answers first, and the suspect's history is never put to the test. */
    private void restartWithOnlyTheSuspectAsSource() {
        World world = exchange.context().world();
        long untilMicros = world.nowMicros() + 3 * World.SECOND;
        exchange.network()
                .block((from, _, message) ->
                        message instanceof HistoryReply && from.member() != SUSPECT && world.nowMicros() < untilMicros);
        exchange.member(RESTARTING).start();
    }

    private void publishEverywhere(List<PublisherApp> publishers, Topic topic) {
        for (PublisherApp publisher : publishers) {
            for (int partition = 0; partition < topic.partitionCount(); partition++) {
                publications.add(publisher.publish(topic, partition, "release " + publications.size(), 0));
            }
        }
    }
}
