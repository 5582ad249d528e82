package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Six groups of four. Groups 1 to 4 read the governance log from group 0, and group 5 reads it from group 1. */
class GroupsTest {
    private static final int GROUPS = 6;
    private static final int LEAF = 5;
    private static final long SECOND = World.SECOND;

    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 4, GROUPS, Tuning.DEFAULT);
    private final SimulatedExchange leaf = exchange.group(LEAF);
    private final List<Topic> topics = new ArrayList<>();

    /** Leaves the leaf as the only group without a topic. */
    GroupsTest() {
        exchange.groups().forEach(SimulatedExchange::startAll);
        while (topics.size() < LEAF) {
            create();
        }
    }

    @Test
    void eachGroupOrdersItsOwnTopicsAndAClientStaysConnectedOnlyToThoseThatItUses() {
        create();
        assertThat(topics).extracting(topic -> topic.groupOf(0)).containsExactly(0, 1, 2, 3, 4, 5);

        for (Topic topic : topics) {
            PublisherApp publisher = publishAndRead(topic);
            exchange.runFor(10 * SECOND);
            assertThat(publisher.process().groupsInUse()).containsExactly(topic.groupOf(0));
        }
        assertThat(leaf.member(0).views()).containsOnlyKeys(topics.get(LEAF).partitionId(0));
    }

    @Test
    void aNewTopicsFirstMessageCostsNoViewChange() {
        publishAndRead(create());

        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void aNewClientPublishesAndReadsWhileGroupZeroIsDown() {
        Topic topic = create();
        exchange.groups().forEach(group -> group.runUntilCaughtUp(group.machines()));
        exchange.cutPowerEverywhere();
        leaf.cutPowerEverywhere();
        leaf.startAll();

        publishAndRead(topic);
    }

    @Test
    void oneThatReachesOnlyItsHomePublishesThenToo() {
        Topic topic = create();
        exchange.groups().forEach(group -> group.runUntilCaughtUp(group.machines()));
        exchange.cutPowerEverywhere();
        PublisherApp confined = exchange.publisherAt(1, true);
        var sent = confined.publish(topic, 0, "first", 0);
        confined.process().reachOnly(1);

        assertThat(exchange.reaches(sent::isAcknowledged, 30 * SECOND)).isTrue();
    }

    @Test
    void aPublisherWhoseIdHasExpiredInAnOutageGoesOnWhileGroupZeroIsDown() {
        Topic topic = topics.get(1);
        var sender = new TestPublisher(
                exchange, exchange.newApp(1, "teller"), PublisherOptions.DEFAULT.withIdLife(Duration.ofMinutes(5)));
        sender.send(topic, 0, "before").await();
        create();
        exchange.runFor(5 * SECOND);
        exchange.groups().forEach(SimulatedExchange::cutPowerEverywhere);
        sender.send(topic, 0, "during");
        exchange.runFor(420 * SECOND);

        exchange.group(1).startAll();

        assertThat(sender.await().receipts).containsKey("during");
    }

    @Test
    void aGrowthIntoAGroupThatIsDownDoesNotSucceed() {
        exchange.expectGrowth();
        var owner = new AppProcess(
                exchange.context(), exchange.newApp(1, "planner"), ClientOptions.DEFAULT, Duration.ofSeconds(30));
        var outcomes = new ArrayList<String>();
        Runnable grow = () -> owner.use(client -> owner.whenDone(
                client.growTopic(new GrowTopic("own", 2, List.of(2))),
                _ -> outcomes.add("grown"),
                error -> outcomes.add(error.getMessage())));

        owner.use(client ->
                owner.whenDone(client.createTopic("own", 1), _ -> outcomes.add("created"), owner::onUnexpected));
        exchange.runUntil(() -> outcomes.size() == 1);
        exchange.group(2).cutPowerEverywhere();

        grow.run();
        exchange.runUntil(() -> outcomes.size() == 2);
        assertThat(outcomes.getLast()).contains("the new ones in group 2 take no message yet");

        exchange.group(2).startAll();
        grow.run();
        exchange.runUntil(() -> outcomes.size() == 3);
        assertThat(outcomes).endsWith("grown");
    }

    @Test
    void groupsThatMissedAGrowthDoNotMakeANewClientMisplaceKeys() {
        exchange.groups().forEach(group -> group.runUntilCaughtUp(group.machines()));
        exchange.groups().forEach(group -> group.network().block((from, to, _) -> from.group() != to.group()));
        exchange.expectGrowth();
        exchange.growTopic(new GrowTopic("topic-0", 7), 0, topics::add);
        exchange.runUntil(() -> topics.size() > LEAF);
        var app = new AppProcess(exchange.context(), exchange.newApp(1, "desk"), ClientOptions.DEFAULT);
        var receipts = new ArrayList<Receipt>();

        app.use(client -> {
            PublisherEngine publisher = client.newPublisher(PublisherOptions.DEFAULT);
            exchange.context().checker().apps().onSent(publisher.id(), "container-0");
            var message = OutgoingMessage.ofText("topic-0", "").withKey("container-0".getBytes(StandardCharsets.UTF_8));
            app.whenDone(publisher.send(message), receipts::add, app::onUnexpected);
        });
        exchange.runUntil(() -> !receipts.isEmpty());

        assertThat(receipts.getFirst().partition()).isEqualTo(6);
    }

    @Test
    void oneHonestNodeOfTheParentGroupIsEnough() {
        SimulatedExchange parent = exchange.group(1);
        parent.conspiracy().recruit(parent.member(0), List.of(Lie.HISTORY_ALTERED), 1);
        parent.member(1).cutPower();
        parent.member(2).setPaused(true);
        // So its node in the leaf cannot help, and the others must think of asking it.
        leaf.member(3).cutPower();

        publishAndRead(create());
        assertThat(exchange.count(Lie.HISTORY_ALTERED)).isPositive();
    }

    @Test
    void aGroupThatLagsNeitherDeniesATopicNorLosesItsMessages() {
        exchange.groups().stream()
                .skip(1)
                .forEach(group -> group.network().block((from, to, _) -> from.group() != to.group()));
        Topic topic = create();

        Publication release = exchange.publisherAt(1, true).publish(topic, 0, "release", 0);
        SubscriberApp subscriber = exchange.subscriberAt(2, topic);
        exchange.runFor(15 * SECOND);
        assertThat(release.isAcknowledged()).isFalse();

        exchange.groups().forEach(group -> group.network().heal());
        exchange.runUntilAppsAreDone();
        assertThat(subscriber.texts()).containsExactly("release");
    }

    @Test
    void aNodeSaysNothingInAPartitionUntilAQuorumOfItsGroupKnowsOfIt() {
        Topic known = create();
        create(GROUPS - 1);
        leaf.runUntilCaughtUp(leaf.machines());
        SimulatedMachine informed = leaf.member(0);
        Runnable lift =
                leaf.network().block((_, to, message) -> message instanceof HistoryReply && !to.equals(informed));
        Topic unknown = create();
        exchange.runUntil(() -> informed.views().containsKey(unknown.partitionId(0)));
        exchange.runFor(SECOND);
        assertThat(informed.isVoting()).isFalse();

        publishAndRead(known);
        lift.run();
        publishAndRead(unknown);
        leaf.runUntilCaughtUp(leaf.machines());
    }

    @Test
    void aStreamOfNewTopicsDoesNotStopAGroupWithSlowDisks() {
        Topic topic = create();
        PublisherApp publisher = publishAndRead(topic);
        leaf.machines().forEach(machine -> machine.storage().setSyncTime(300 * World.MILLISECOND));
        createTenASecondFor(13);

        Publication late = publisher.publish(topic, 0, "late", 0);
        createTenASecondFor(4);
        assertThat(late.isAcknowledged()).isTrue();
    }

    @Test
    void aWipedNodeRejoinsFromItsOwnGroupAlone() {
        Topic topic = create();
        publishAndRead(topic);
        leaf.runUntilCaughtUp(leaf.machines());
        exchange.cutPowerEverywhere();
        exchange.group(1).cutPowerEverywhere();

        // Not the leader, whose absence would change the view anyway.
        SimulatedMachine wiped = leaf.member((leaf.leaderOf(topic.partitionId(0)) + 1) % 4);
        Long viewBefore = wiped.views().get(topic.partitionId(0));
        wiped.cutPower();
        assertThat(wiped.storage().wipe()).isTrue();
        // It hears of the topic only after it has found out that it has forgotten.
        leaf.network()
                .block((_, _, message) ->
                        message instanceof HistoryReply && exchange.count(Milestone.AMNESIA_FOUND) == 0);
        wiped.start();
        leaf.runUntilCaughtUp(leaf.machines());
        exchange.runUntil(() -> exchange.count(Milestone.REJOINED) == 1);
        assertThat(wiped.views().get(topic.partitionId(0)))
                .as("it votes only in a fresh view")
                .isGreaterThan(viewBefore);
    }

    @Test
    void aSpreadTopicsPartitionsGoToTheEmptiestGroupsInTurn() {
        exchange.createTopic(new CreateTopic("busy", 5, Retention.DEFAULT, false, 3).with(Access.OPEN), 0, topics::add);
        exchange.runUntil(() -> topics.size() > LEAF);
        Topic busy = topics.getLast();
        assertThat(IntStream.range(0, 5).map(busy::groupOf)).containsExactly(LEAF, 0, 1, LEAF, 0);

        PublisherApp publisher = exchange.publisherAt(1, true);
        IntStream.range(0, 5).forEach(index -> publisher.publish(busy, index, "m" + index, 0));
        SubscriberApp subscriber = exchange.subscriberAt(2, busy);
        exchange.runUntilAppsAreDone();
        assertThat(subscriber.texts()).containsExactlyInAnyOrder("m0", "m1", "m2", "m3", "m4");
    }

    @Test
    void aNodeCostsNoMoreInALargerExchange() {
        GroupCosts few = GroupCosts.measure(4, 10);
        GroupCosts many = GroupCosts.measure(4, 30);

        assertThat(many.mostNeighbours()).isEqualTo(few.mostNeighbours());
        assertThat(many.mostIdleBytesPerSecond()).isLessThan(1.1 * few.mostIdleBytesPerSecond());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyPromiseHoldsThroughAStormInEachOfThreeGroups(long seed) {
        assertThat(Simulation.run(seed, 3, null).violation()).isNull();
    }

    private void createTenASecondFor(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            create();
            exchange.runFor(SECOND / 10);
        }
    }

    private void create(int count) {
        IntStream.range(0, count).forEach(_ -> create());
    }

    private Topic create() {
        int before = topics.size();
        exchange.createTopic("topic-" + before, 1, 1, topics::add);
        exchange.runUntil(() -> topics.size() > before);
        return topics.getLast();
    }

    private PublisherApp publishAndRead(Topic topic) {
        PublisherApp publisher = exchange.publisherAt(1, true);
        publisher.publish(topic, 0, topic.name(), 0);
        SubscriberApp subscriber = exchange.subscriberAt(2, topic);
        exchange.runUntilAppsAreDone();
        assertThat(subscriber.texts()).containsExactly(topic.name());
        return publisher;
    }
}
