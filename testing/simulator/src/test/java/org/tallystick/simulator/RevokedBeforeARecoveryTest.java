package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/** CLIENT-1401. An app hears nothing while it is revoked and a recovery is enacted. No member then shows it that recovery's proof. */
class RevokedBeforeARecoveryTest extends SevenMemberStory {
    /** How far the app's first message has come when it stops hearing. */
    enum Stage {
        NOT_SENT,
        TOPIC_FOUND,
        LOGGED,
        ACKNOWLEDGED
    }

    private final List<SimulatedMachine> all = exchange.machines();
    private final Topic orders = topicOf("orders", 2);
    private final SimulatedMembers.App app = exchange.newApp(EAST_BANK, "guest");

    @ParameterizedTest
    @EnumSource
    void itIsToldThatItIsRevoked(Stage stage) throws InvalidProofException {
        var publisher = new TestPublisher(exchange, app, PublisherOptions.DEFAULT.withInstance(0));
        publisher.process.loseAnswers(answer -> switch (stage) {
            case TOPIC_FOUND -> answer instanceof ToClient.Standings || answer instanceof ToClient.Pong;
            case LOGGED -> answer instanceof ToClient.Logged;
            case NOT_SENT, ACKNOWLEDGED -> false;
        });
        if (stage != Stage.NOT_SENT) {
            publisher.send(orders, 0, "first");
        }
        exchange.runFor(SECOND / 2);
        assertThat(publisher.receipts).hasSize(stage == Stage.ACKNOWLEDGED ? 1 : 0);
        publisher.process.loseAnswers(_ -> true);
        revokeAndRecover();
        assertThat(publisher.failures).isEmpty();

        publisher.process.loseAnswers(_ -> false);
        publisher.send(orders, 1, "second").await();

        assertThat(publisher.failures).containsKey("second");
        assertThat(publisher.failures.values()).map(ClientException::failure).containsOnly(Failure.REVOKED);
    }

    private void revokeAndRecover() throws InvalidProofException {
        var revoke = new Revoke("east-bank", app.credential().app().name(), null);
        var enacted = new ArrayList<Revoke>();
        exchange.enact(EAST_BANK, List.of(revoke), () -> enacted.add(revoke));
        exchange.runUntil(() -> !enacted.isEmpty());
        exchange.runUntilCaughtUp(all);
        all.forEach(SimulatedMachine::kill);
        new RecoveryRun(exchange, 1).report(all).finish(all);
        exchange.runUntil(() -> all.stream().allMatch(SimulatedMachine::isVoting));
    }
}
