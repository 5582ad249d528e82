package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetAppRate;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;

class RightsTest extends SevenMemberStory {

    private final GuestApp guest = exchange.guestAt(EAST_BANK);

    @Test
    void aLyingLeaderCannotLogARevokedAppsSlice() {
        guestPublishes();
        enact(EAST_BANK, new Revoke("east-bank", guest.id().name(), null));
        smuggle();

        assertThat(guest.failures()).extracting(ClientException::failure).containsExactly(Failure.REVOKED);
    }

    @Test
    void aLyingLeaderCannotLogASliceOfAnAppThatLostItsAccess() {
        guestPublishes();
        enact(CUSTOMS, new SetAccess("releases", Right.PUBLISH, AppSet.of("customs")));
        smuggle();

        assertThat(guest.failures().getFirst()).hasMessageContaining("5 of the 7 members can grant that");
    }

    @Test
    void aPowerCutEverywhereDoesNotBringARevokedAppBack() {
        guestPublishes();
        enact(
                EAST_BANK,
                new Revoke("east-bank", guest.id().name(), guest.id().keys().signing()));
        guestPublishes();
        exchange.runFor(4 * SECOND);
        exchange.cutPowerEverywhere();
        exchange.startAll();
        liar(NORTH_PORT, Lie.FORBIDDEN_SLICE);
        publishAndWait("release");

        assertHappened(Lie.FORBIDDEN_SLICE);
        assertThat(readAt(SOUTH_PORT)).containsExactly(guest.id().name() + " 0", "release");
    }

    /** Four seconds on, the old governance height itself is still acceptable. */
    private void smuggle() {
        liar(NORTH_PORT, Lie.FORBIDDEN_SLICE);
        liar(SHIPPING_LINE, Lie.VOTES_FOR_EVERYTHING);
        guestPublishes();
        exchange.runFor(4 * SECOND);
        publishAndWait("release");

        assertHappened(Lie.FORBIDDEN_SLICE);
        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
        assertThat(readAt(SOUTH_PORT)).containsExactly(guest.id().name() + " 0", "release");
    }

    @Test
    void aSliceThatWasPreparedBeforeTheRevocationDoesNotWedgeTheNextView() {
        publishAndWait("first");
        guestPublishes();
        Runnable lift = exchange.network()
                .block((_, _, message) -> message instanceof Envelope envelope && commitsARelease(envelope));
        guest.publish(releases, 0);
        exchange.runFor(SECOND / 5);
        member(NORTH_PORT).cutPower();
        enact(EAST_BANK, new Revoke("east-bank", guest.id().name(), null));
        exchange.runFor(5 * SECOND);
        lift.run();
        publishAndWait("last");

        assertHappened(Milestone.CHAIN_INHERITED, Milestone.LOGGED_WHILE_LOSING_THE_RIGHT);
    }

    private boolean commitsARelease(Envelope envelope) {
        return envelope.statements().stream()
                .anyMatch(statement -> statement instanceof Statement.Vote vote
                        && vote.phase() == Phase.COMMIT
                        && exchange.context().messageRecord().leavesOf(vote).stream()
                                .anyMatch(leaf -> leaf.partition() == RELEASES));
    }

    @Test
    void aPublisherGoesOnOnceItsRightIsBackAndNoLeaderIsBlamedMeanwhile() {
        guestPublishes();
        enact(CUSTOMS, new SetAccess("releases", Right.PUBLISH, AppSet.NOBODY));
        guestPublishes();
        exchange.runFor(5 * SECOND);
        enact(CUSTOMS, new SetAccess("releases", Right.PUBLISH, AppSet.of("east-bank")));
        guestPublishes();

        assertThat(readAt(INSURER))
                .containsExactly(guest.id().name() + " 0", guest.id().name() + " 2");
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void aDeletedTopicsMessagesLeaveEveryDisk() {
        IntStream.range(0, 200).forEach(i -> desk.publish(releases, 0, "release " + i, 10_000));
        exchange.runUntilAppsAreDone();
        enact(CUSTOMS, new DeleteTopic("releases"));

        exchange.runUntilExpired(releases);
        exchange.runUntilSpaceIsFreed();
        guestPublishes();
        assertThat(guest.failures().getFirst()).hasMessageContaining("deleted");
    }

    @Test
    void aLengthenedRetentionKeepsWhatWasAboutToExpire() {
        Topic brief = topicOf("customs.brief", 1, new Retention(8_000, Retention.UNLIMITED));
        publishEverywhereAndWait(brief, "quote");
        enact(CUSTOMS, new SetRetention(brief.name(), Retention.DEFAULT));
        exchange.runFor(30 * SECOND);
        assertThat(exchange.context().messageRecord().trimmedOffsets(brief.firstPartition()))
                .isZero();

        enact(CUSTOMS, new SetRetention(brief.name(), brief.retention()));
        exchange.runUntilExpired(brief);
    }

    @Test
    void aPublisherThatIsOverItsRateLosesNothingAndGetsMostOfIt() {
        int rate = 100 * Limits.KIB;
        enact(CUSTOMS, new SetAppRate("customs", desk.id().name(), rate));
        long start = nowMicros();
        IntStream.range(0, 200).forEach(i -> desk.publish(releases, 0, "release " + i, rate / 10));
        exchange.runUntilAppsAreDone();

        assertThat(nowMicros() - start).isBetween(17 * SECOND, 25 * SECOND);
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void changesOfRightsRaceWithFaultsAndLies() {
        var coverage = new Coverage();
        IntStream.rangeClosed(1, 24)
                .parallel()
                .mapToObj(RightsTest::passing)
                .toList()
                .forEach(coverage::add);

        assertThat(coverage.of(Lie.FORBIDDEN_SLICE)).isPositive();
        assertThat(coverage.seen(Milestone.class))
                .contains(Milestone.MOTION_ENACTED, Milestone.PUBLISHER_FORBIDDEN, Milestone.VIEW_CHANGE);
    }

    private static Coverage passing(int seed) {
        int groups = seed % 6 == 0 ? 2 : 1;
        Simulation.Outcome outcome = Simulation.run(seed, groups, Set.of(Variant.POLITICS), null);
        if (outcome.violation() != null) {
            throw new AssertionError(
                    "To see how: ./tally simulate " + seed + " --politics --groups " + groups + " --trace",
                    outcome.violation());
        }
        return outcome.coverage();
    }

    private void guestPublishes() {
        guest.publish(releases, 0);
        exchange.runUntilAppsAreDone();
    }

    private void enact(int proposer, Change change) {
        var done = new ArrayList<Change>();
        exchange.enact(proposer, List.of(change), () -> done.add(change));
        exchange.runUntil(() -> !done.isEmpty());
    }
}
