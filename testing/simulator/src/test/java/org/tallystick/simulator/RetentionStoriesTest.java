package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.Receipt;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.lie.SimulatedLiar;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;

class RetentionStoriesTest extends SevenMemberStory {
    private static final Retention FORTY_SECONDS = new Retention(40_000, Retention.UNLIMITED);

    /** Its one partition is led by the south port. */
    private final Topic brief = topicOf("brief", 1, new Retention(5_000, Retention.UNLIMITED));

    private Publication publishBriefly(String text) {
        Publication publication = desk.publish(brief, 0, text, 1_000);
        exchange.runUntil(publication::isAcknowledged);
        return publication;
    }

    @Test
    void aSubscriberThatComesTooLateIsShownAGapAndTheReceiptStillVerifies() throws InvalidProofException {
        Publication old = publishBriefly("old");
        exchange.runUntilExpired(brief);
        publishBriefly("new");

        SubscriberApp subscriber = exchange.subscriberAt(EAST_BANK, brief);
        exchange.runUntilAppsAreDone();

        assertHappened(Milestone.GAP_REPORTED);
        assertThat(subscriber.texts()).containsExactly("new");
        old.receipt().verify(exchange.context().founders().roster());
    }

    @ParameterizedTest
    @EnumSource(
            names = {"EARLY_TRIM", "CHECKPOINT_FROM_THE_FUTURE", "CHECKPOINT_FORGETS_PUBLISHERS", "CHECKPOINT_WITHHELD"
            })
    void aLeaderCanNeitherHastenNorHoldUpExpiry(Lie lie) {
        publishBriefly("first");
        exchange.runUntil(() -> exchange.count(Milestone.CHECKPOINT_CERTIFIED) > 0);
        liar(SOUTH_PORT, lie);
        liar(INSURER, Lie.VOTES_FOR_EVERYTHING);
        publishBriefly("second");

        exchange.runUntilExpired(brief);

        assertHappened(lie, Milestone.VIEW_CHANGE);
    }

    @Test
    void aHomeCannotPassOffMissingDataAsExpired() {
        liar(INSURER, Lie.FALSELY_TRIMMED);
        publishBriefly("kept");

        SubscriberApp subscriber = exchange.subscriberAt(INSURER, brief);
        exchange.runUntilAppsAreDone();

        assertHappened(Lie.FALSELY_TRIMMED);
        assertThat(subscriber.texts()).containsExactly("kept");
    }

    @Test
    void exactlyOnceOutlivesTheMessage() {
        Publication old = publishBriefly("old");
        exchange.runUntilExpired(brief);
        // A certificate waits for a later sync.
        exchange.runFor(SECOND);
        exchange.cutPowerEverywhere();
        exchange.startAll();
        desk.restart();

        desk.resend(old);
        exchange.runUntil(old::hasExpired);

        assertThat(publishBriefly("new").receipt())
                .extracting(Receipt::sequence, Receipt::offset)
                .containsExactly(1L, 1L);
    }

    /** The trim's certificate may be lost with the power. Until it is made again, a resend can still get its receipt. */
    @Test
    void alsoIfThePowerFailsJustAsItIsTrimmed() {
        Publication old = publishBriefly("old");
        exchange.runUntilExpired(brief);
        exchange.cutPowerEverywhere();
        exchange.startAll();
        desk.restart();

        desk.resend(old);
        exchange.runUntilAppsAreDone();
        resendUntilExpired(old);

        assertThat(publishBriefly("new").receipt())
                .extracting(Receipt::sequence, Receipt::offset)
                .containsExactly(1L, 1L);
    }

    /** The simulator's own checks add that the message is logged once, and has really been trimmed when the publisher is told so. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 33, 50})
    void aMessageThatIsCertifiedLateKeepsItsReceiptForTheRetention(int lateSeconds) {
        Topic trades = topicOf("trades", 1, FORTY_SECONDS);
        long sentMicros = nowMicros();
        Runnable mend = loseVotes(Phase.ATTEST, exchange.machines());
        Publication late = desk.publish(trades, 0, "late", 10);
        exchange.runFor(lateSeconds * SECOND);
        assertThat(late.isAcknowledged()).isFalse();
        mend.run();
        exchange.runUntil(late::isAcknowledged);

        resendUntilExpired(late);

        assertThat(nowMicros() - sentMicros).isGreaterThanOrEqualTo(40 * SECOND);
        Publication next = desk.publish(trades, 0, "next", 10);
        exchange.runUntil(next::isAcknowledged);
        assertThat(next.receipt())
                .extracting(Receipt::sequence, Receipt::offset)
                .containsExactly(1L, 1L);
    }

    /** On one machine, a step of its clock moves all seven. */
    @Test
    void whenAllClocksJumpAheadAReceiptExpiresNoSooner() {
        Topic trades = topicOf("trades", 1, FORTY_SECONDS);
        long sentMicros = nowMicros();
        Publication trade = desk.publish(trades, 0, "trade", 10);
        exchange.runFor(10 * SECOND);
        exchange.machines().forEach(machine -> machine.clock().setDateError(15_000));

        resendUntilExpired(trade);

        assertThat(nowMicros() - sentMicros).isBetween(40 * SECOND, 54 * SECOND);
    }

    private void resendUntilExpired(Publication publication) {
        for (int resends = 0; !publication.hasExpired(); resends++) {
            assertThat(resends).isLessThan(400);
            exchange.runFor(SECOND / 4);
            desk.resend(publication);
            exchange.runUntilAppsAreDone();
        }
    }

    @Test
    void membersRebuiltFromATrimPointRefuseAReplayOfATrimmedMessage() {
        SimulatedLiar leader = liar(SOUTH_PORT, Lie.FALSE_LOG_START);
        publishBriefly("old");
        exchange.runUntilExpired(brief);
        for (SimulatedMachine machine : members(NORTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK, INSURER)) {
            exchange.runFor(SECOND);
            machine.cutPower();
            assertThat(machine.storage().wipe()).isTrue();
            machine.start();
            exchange.runUntilCaughtUp(List.of(machine));
            machine.storage().markRecovered();
        }
        exchange.runUntil(() -> exchange.leaderOf(brief.firstPartition()) == SOUTH_PORT);
        leader.turnsTo(Lie.REPLAYED_SLICE);

        assertThat(publishBriefly("new").receipt().offset()).isEqualTo(1);

        assertHappened(Lie.REPLAYED_SLICE);
        assertThat(exchange.count(Milestone.JUMPED_TO_A_TRIM_POINT)).isGreaterThanOrEqualTo(5);
    }

    @Test
    void aTrimPointWithoutItsSequenceNumbersIsRefused() throws InvalidProofException {
        publishBriefly("old");
        exchange.runUntilExpired(brief);
        exchange.runFor(SECOND);
        LogStart start = exchange.member(CUSTOMS)
                .store()
                .logStart(brief.firstPartition())
                .orElseThrow();
        var verifier = new Verifier(
                exchange.context().keyring().latest(), exchange.context().signatures());

        verifier.verify(start);
        assertThatThrownBy(() -> verifier.verify(new LogStart(start.trim(), start.history(), List.of())))
                .hasMessageContaining("the sequence numbers do not match");
    }

    @Test
    void trimmingRebuildingAndALeaderChangeRace() {
        for (int i = 0; i < 80; i++) {
            desk.publish(brief, 0, "message " + i, 1_000);
            exchange.runFor(SECOND / 4);
            if (i == 50) {
                member(EAST_BANK).cutPower();
                assertThat(member(EAST_BANK).storage().wipe()).isTrue();
                member(EAST_BANK).start();
            } else if (i == 51) {
                members(SOUTH_PORT, EAST_BANK).forEach(SimulatedMachine::cutPower);
                member(EAST_BANK).start();
            }
        }

        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(members(EAST_BANK));

        assertHappened(Milestone.TRIMMED_BY_AGE, Milestone.JUMPED_TO_A_TRIM_POINT, Milestone.REJOINED);
        assertThat(exchange.leaderOf(brief.firstPartition())).isNotEqualTo(SOUTH_PORT);
    }

    @Test
    void diskUseStaysFlatBesideATopicThatIsKeptForAMonth() {
        long early = peakBytesOver(0, 300);
        long late = peakBytesOver(300, 900);

        assertThat(late).isLessThan(early * 3 / 2);
        assertThat(readAt(EAST_BANK)).hasSize(18);
    }

    private long peakBytesOver(int from, int to) {
        long peak = 0;
        for (int i = from; i < to; i++) {
            desk.publish(brief, 0, "message " + i, 8_000);
            if (i % 50 == 0) {
                publish("lasting " + i);
            }
            exchange.runFor(SECOND / 8);
            SimulatedStorage storage = member(EAST_BANK).storage();
            peak = Math.max(peak, storage.bytesOnDisk() + storage.bytesInIndex());
        }
        return peak;
    }
}
