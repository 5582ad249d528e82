package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.config.MemberSecret;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** A recovery of group 0 has lost a plain topic of group 1, whose name an encrypted one may take. An app reaches only its home in group 1. */
class LostTopicFromALyingHomeTest {
    private static final int HOME = 1;
    private static final CreateTopic SECRET = new CreateTopic("payments", 1).encrypted();

    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 4, 2, Tuning.DEFAULT);
    private final SimulatedExchange hosts = exchange.group(1);
    private final List<PlacementProof> lostProofs = new ArrayList<>();

    LostTopicFromALyingHomeTest() {
        exchange.startAll();
        publishUntilItsProofIsSeen(createInGroupOne("payments"));

        var recovery = new RecoveryAttempt(exchange, 1);
        for (SimulatedMachine machine : exchange.machines()) {
            machine.kill();
            machine.storage().loseAll();
            recovery.report(machine);
        }
        assertThat(recovery.plan(true)).isTrue();
        exchange.machines().forEach(recovery::enact);
        exchange.groups().forEach(SimulatedExchange::startAll);
    }

    @Test
    void theHomeIsSentNoPlainText() {
        createInGroupOne("news");
        var sent = new ArrayList<ToNode>();
        hosts.member(HOME).setBehaviour(new Behaviour() {
            @Override
            public List<ToClient> tell(ToClient answer) {
                return List.of(
                        answer instanceof ToClient.Placed asked ? new ToClient.Placed(asked.id(), lostProofs) : answer);
            }

            @Override
            public List<ToNode> heed(ToNode request) {
                sent.add(request);
                return List.of(request);
            }
        });

        confinedApp().use(client -> {
            var _ = client.newPublisher(PublisherOptions.DEFAULT).send(OutgoingMessage.ofText("payments", "secret"));
        });
        exchange.runFor(60 * World.SECOND);

        assertThat(sent).hasAtLeastOneElementOfType(ToNode.StandingsQuery.class);
        assertThat(sent).doesNotHaveAnyElementsOfTypes(ToNode.Publish.class);
    }

    @Test
    void anHonestHomeStillGetsMessagesForATopicThatExists() {
        Topic news = createInGroupOne("news");

        var sender = new TestPublisher(exchange, confinedApp(), PublisherOptions.DEFAULT);

        assertThat(sender.send(news, 0, "open").await().receipts).containsKey("open");
    }

    @Test
    void noEncryptedTopicTakesTheNameWhileAGroupMayStillHostThePlainOne() {
        hosts.cutPowerEverywhere();
        AppProcess owner = ownerWithAKey();
        var created = new ArrayList<Object>();

        owner.use(client -> owner.whenDone(client.createTopic(SECRET), created::add, owner::onUnexpected));

        assertThat(exchange.reaches(() -> !created.isEmpty(), 20 * World.SECOND))
                .isFalse();
        hosts.startAll();
        exchange.runUntil(() -> !created.isEmpty());
    }

    @Test
    void anAppThatReachesOnlyItsHomeCreatesAnEncryptedTopicOnceEveryGroupHasHeard() {
        AppProcess owner = ownerWithAKey();
        owner.reachOnly(0);
        owner.use(ClientEngine::disconnect);
        owner.use(ClientEngine::reconnect);
        var outcomes = new ArrayList<Object>();

        owner.use(client -> owner.whenDone(client.createTopic(SECRET), outcomes::add, outcomes::add));

        exchange.runUntil(() -> !outcomes.isEmpty());
        assertThat(outcomes).hasOnlyElementsOfType(TopicCreation.class);
    }

    private AppProcess ownerWithAKey() {
        SimulatedMembers founders = exchange.context().founders();
        exchange.context()
                .checker()
                .apps()
                .secrets()
                .expectKeysOf(founders.roster().exchange(), founders.authority(0));
        var owner = new AppProcess(exchange.context(), founders.app(0, Courier.NAME), ClientOptions.DEFAULT);
        var key = MemberSecret.announcement(
                founders.roster().exchange(), founders.roster().memberName(0), List.of(founders.authority(0)));
        var created = new ArrayList<Object>();
        owner.use(client -> owner.whenDone(client.encryption().announce(key), created::add, owner::onUnexpected));
        exchange.runUntil(() -> created.size() == 1);
        return owner;
    }

    private void publishUntilItsProofIsSeen(Topic topic) {
        var app = new AppProcess(exchange.context(), exchange.newApp(HOME, "scout"), ClientOptions.DEFAULT);
        app.loseAnswers(answer -> answer instanceof ToClient.Placed placed && lostProofs.addAll(placed.proofs()));
        app.use(client -> {
            var _ = client.newPublisher(PublisherOptions.DEFAULT).send(OutgoingMessage.ofText(topic.name(), ""));
        });
        exchange.runUntil(() -> !lostProofs.isEmpty());
        app.kill();
    }

    private Topic createInGroupOne(String name) {
        var created = new ArrayList<Topic>();
        exchange.createTopic(name + "-in-group-0", 1, HOME, created::add);
        exchange.runUntil(() -> created.size() == 1);
        exchange.createTopic(name, 1, HOME, created::add);
        exchange.runUntil(() -> created.size() == 2);
        exchange.runFor(10 * World.SECOND);
        assertThat(created.getLast().groups()).containsExactly(1);
        return created.getLast();
    }

    private AppProcess confinedApp() {
        exchange.cutPowerEverywhere();
        var app = new AppProcess(exchange.context(), exchange.newApp(HOME, "teller"), ClientOptions.DEFAULT);
        app.reachOnly(HOME);
        return app;
    }
}
