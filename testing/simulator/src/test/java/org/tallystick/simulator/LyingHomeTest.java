package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.client.model.Message;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

class LyingHomeTest extends SevenMemberStory {
    @ParameterizedTest
    @EnumSource(
            names = {
                "DELIVERY_ALTERED",
                "DELIVERY_CERTIFIED_BY_LIARS",
                "DELIVERY_SKIPPED",
                "DELIVERY_REPEATED",
                "DELIVERY_WITHHELD"
            })
    void aSubscriberGetsTheTrueLogWhateverItsHomeServes(Lie lie) {
        liar(INSURER, lie);
        liar(SHIPPING_LINE, lie);
        publishAndWait("first");
        publishAndWait("second");

        assertThat(readAt(INSURER)).containsExactly("first", "second");
        assertHappened(lie);
    }

    @ParameterizedTest
    @EnumSource(names = {"FALSE_ACKNOWLEDGEMENT", "FALSE_REFUSAL", "CENSORSHIP"})
    void aPublisherBelievesOnlyAProof(Lie lie) {
        liar(CUSTOMS, lie);
        victimsAre(CUSTOMS);

        for (int i = 0; i < 5; i++) {
            assertThat(publishAndWait("release " + i).receipt().offset()).isEqualTo(i);
        }

        assertHappened(lie);
    }

    @Test
    void aRestartedPublisherIsNotMisledAboutItsSequenceNumber() {
        liar(CUSTOMS, Lie.OLD_SEQUENCE_NUMBER);
        publishAndWait("first");
        publishAndWait("second");

        desk.restart();
        var answers = new ArrayList<Long>();
        desk.askForSequence(releases, 0, answers::add);
        exchange.runUntil(() -> !answers.isEmpty());

        assertThat(answers).containsExactly(2L);
        assertThat(publishAndWait("third").receipt().sequence()).isEqualTo(2);
        assertHappened(Lie.OLD_SEQUENCE_NUMBER);
    }

    @Test
    void aResendGetsItsFirstOffsetAfterRestartsAndALeaderChange() {
        Publication first = publishAndWait("first");
        publishAndWait("second");
        exchange.cutPowerEverywhere();
        exchange.machines().stream()
                .filter(machine -> machine.member() != NORTH_PORT)
                .forEach(SimulatedMachine::start);
        publishAndWait("third");

        desk.restart();
        desk.resend(first);
        exchange.runUntilAppsAreDone();

        assertHappened(Milestone.VIEW_CHANGE);
        assertThat(exchange.count(Milestone.MESSAGE_ACKNOWLEDGED)).isEqualTo(4);
        assertThat(first.receipt().offset()).isZero();
        assertThat(readAt(EAST_BANK)).containsExactly("first", "second", "third");
    }

    /** Found by random seeds: a quorum that had attested the topic, but lacked its certificate, said "no such topic". */
    @Test
    void aTopicThatOnlyOneMemberHasSeenCertifiedIsNotDenied() {
        Runnable liftVotes = loseVotes(Phase.ATTEST, exchange.machines().subList(1, 7));
        Runnable liftHistory = exchange.network().block((_, _, message) -> message instanceof HistoryReply);
        var created = new ArrayList<Topic>();
        exchange.createTopic("fresh", 1, CUSTOMS, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        member(CUSTOMS).setHiddenFromApps(true);

        Publication first = exchange.publisherAt(EAST_BANK, true).publish(created.getFirst(), 0, "first", 10);
        exchange.runFor(SECOND / 2);
        assertThat(member(EAST_BANK).height(Catalog.GOVERNANCE_PARTITION))
                .isEqualTo(created.getFirst().createdAtHeight() - 1);
        liftVotes.run();
        liftHistory.run();

        exchange.runUntil(first::isAcknowledged);
    }

    @Test
    void withThreeMembersDownPublishesWaitAndReadsAreMarkedStale() {
        publishAndWait("first");
        exchange.runUntilCaughtUp(exchange.machines());
        members(EAST_BANK, WEST_BANK, INSURER).forEach(SimulatedMachine::cutPower);

        Publication second = publish("second");
        exchange.runFor(10 * SECOND);
        SubscriberApp reader = exchange.readerOfOnly(SOUTH_PORT, releases);
        exchange.runUntil(() -> !reader.received().isEmpty());

        assertThat(second.isAcknowledged()).isFalse();
        assertThat(reader.received()).singleElement().matches(Message::possiblyStale);
    }
}
