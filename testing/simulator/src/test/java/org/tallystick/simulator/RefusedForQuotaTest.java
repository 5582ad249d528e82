package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.world.SimulatedMembers;

/** P4: a message that fails with {@code OVER_QUOTA} is not in the log, so an app that sends it again does not double it. */
class RefusedForQuotaTest extends SevenMemberStory {
    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMessageThatIsReportedAsNotPublishedIsNeverLogged(boolean isReplayed) {
        var kept = new ArrayList<ToNode.Publish>();
        // It is not the app's home. The library itself shows a refused slice to every member.
        member(INSURER).setBehaviour(new Behaviour() {
            @Override
            public List<ToNode> heed(ToNode request) {
                if (request instanceof ToNode.Publish publish) {
                    kept.add(publish);
                }
                return List.of(request);
            }
        });
        enact(new SetPublisherBudget(releases.name(), 2));
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT)
                .send(releases, 0, "takes the room")
                .await();
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT).send(releases, 0, "pay 4711");
        exchange.reaches(sender::isDone, 30 * SECOND);
        boolean isToldNotPublished =
                sender.failures.values().stream().map(ClientException::failure).anyMatch(Failure.OVER_QUOTA::equals);

        enact(new SetPublisherBudget(releases.name(), 64));
        if (isReplayed) {
            byte[] relay = new Relay(kept.getLast().submissions()).encode();
            exchange.network().send(member(INSURER), List.of(exchange.leaderOf(RELEASES)), relay);
        }
        exchange.runFor(5 * SECOND);

        assertThat(isToldNotPublished && readAt(CUSTOMS).contains("pay 4711"))
                .as("it failed with OVER_QUOTA, and is in the log")
                .isFalse();
        assertThat(sender.failures.values()).singleElement().matches(error -> error.isDueTo(Failure.OVER_QUOTA));
        assertThat(readAt(CUSTOMS).contains("pay 4711")).isEqualTo(isReplayed);
    }

    private void enact(Change change) {
        var enacted = new ArrayList<Change>();
        exchange.enact(EAST_BANK, List.of(change), () -> enacted.add(change));
        exchange.runUntil(() -> !enacted.isEmpty());
        exchange.runFor(SECOND);
    }
}
