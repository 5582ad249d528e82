package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Milestone;

class DiskTroubleTest extends SevenMemberStory {
    @Test
    void allSevenRestartUnaidedAfterPowerCutsInMidWrite() {
        for (int cut = 0; cut < 10; cut++) {
            exchange.machines().forEach(machine -> machine.storage().failSoon(Accident.POWER_LOSS));
            publish("release " + cut);
            exchange.runFor(SECOND);
            exchange.cutPowerEverywhere();
            exchange.startAll();
            exchange.runUntilAppsAreDone();
        }

        assertHappened(Accident.TORN_WRITE);
        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isZero();
        assertThat(readAt(INSURER)).hasSize(10);
    }

    @Test
    void aWipedMemberDoesNotVoteUntilFiveOthersHaveLetItRejoin() {
        publishAndWait("first");
        exchange.runFor(SECOND);
        members(EAST_BANK, WEST_BANK, INSURER).forEach(SimulatedMachine::cutPower);
        assertThat(member(EAST_BANK).storage().wipe()).isTrue();
        List<Statement.Vote> votes = statementsOf(EAST_BANK, Statement.Vote.class);

        member(EAST_BANK).start();
        Publication second = publish("second");
        exchange.runFor(20 * SECOND);
        assertHappened(Milestone.AMNESIA_FOUND);
        assertThat(member(EAST_BANK).height(RELEASES)).isEqualTo(1);
        assertThat(votes).isEmpty();
        assertThat(second.isAcknowledged()).isFalse();

        member(WEST_BANK).start();
        exchange.runUntilCaughtUp(members(EAST_BANK));
        member(SOUTH_PORT).cutPower();
        assertThat(publishAndWait("third").receipt().signers()).contains(EAST_BANK);
    }

    @Test
    void aRollbackThatOnlyOneHonestPeerCanSeeIsFoundThoughLiarsHideIt() {
        liar(SHIPPING_LINE, Lie.COUNTER_HIDDEN);
        liar(INSURER, Lie.COUNTER_HIDDEN);
        publishAndWait("first");
        exchange.runFor(SECOND);
        SimulatedStorage.Backup backup = member(EAST_BANK).storage().backUp();
        Runnable lift = exchange.network()
                .block((from, to, _) -> from.member() == EAST_BANK && to.isHonest() && to.member() != SOUTH_PORT);
        publishAndWait("second");
        exchange.runFor(SECOND / 2);
        member(EAST_BANK).cutPower();
        lift.run();

        assertThat(member(EAST_BANK).storage().rollBackTo(backup)).isTrue();
        member(EAST_BANK).start();
        exchange.runUntilCaughtUp(members(EAST_BANK));

        assertHappened(Lie.COUNTER_HIDDEN, Milestone.AMNESIA_FOUND);
    }

    /** Found by random seeds. The liar is next in line, and looks dead to two members and well to the rest. */
    @Test
    void aWipedLeaderRejoinsThoughTheOthersDisagreeOnItsSuccessor() {
        publishAndWait("first");
        exchange.runFor(SECOND);
        int successor = LeaderSchedule.leader(RELEASES, 1, 7);
        liar(successor, Lie.SILENCE);
        victimsAre(EAST_BANK, WEST_BANK);
        exchange.network().block((from, _, message) -> from.member() == successor && message instanceof Envelope);

        member(NORTH_PORT).cutPower();
        assertThat(member(NORTH_PORT).storage().wipe()).isTrue();
        exchange.runFor(2 * SECOND);
        member(NORTH_PORT).start();
        exchange.runUntilCaughtUp(members(NORTH_PORT));

        assertHappened(Lie.SILENCE, Milestone.AMNESIA_FOUND);
    }

    /** Found by random seeds. An operator takes this status as leave to wipe the next node. */
    @Test
    void aMemberThatSaysItHasRejoinedStillHasAfterAPowerCut() {
        publishAndWait("first");
        exchange.runFor(SECOND);
        SimulatedMachine wiped = member(EAST_BANK);
        wiped.cutPower();
        assertThat(wiped.storage().wipe()).isTrue();
        wiped.storage().setSyncTime(SECOND / 5);
        wiped.start();
        exchange.runUntil(wiped::isVoting);
        assertHappened(Milestone.AMNESIA_FOUND);

        // Too few are left to let it rejoin once more, and they need its vote.
        members(EAST_BANK, WEST_BANK, INSURER).forEach(SimulatedMachine::cutPower);
        wiped.start();

        assertThat(publishAndWait("second").receipt().signers()).contains(EAST_BANK);
    }

    @Test
    void aRottenRecordIsNotMistakenForATornTail() {
        publishAndWait("first");
        publishAndWait("second");
        exchange.runUntilCaughtUp(exchange.machines());
        member(EAST_BANK).rotBatch(RELEASES, 1);
        member(EAST_BANK).cutPower();

        // Nobody can tell it that it has voted since, so it must see that for itself.
        Runnable lift = exchange.network().isolate(members(EAST_BANK));
        member(EAST_BANK).start();
        assertHappened(Accident.BIT_ROT, Milestone.AMNESIA_FOUND);

        lift.run();
        exchange.runUntilCaughtUp(members(EAST_BANK));
        SubscriberApp reader = exchange.readerOfOnly(EAST_BANK, releases);
        exchange.runUntil(() -> reader.texts().equals(List.of("first", "second")));
    }

    @Test
    void aRottenBatchIsReadFromAnotherMember() {
        publishAndWait("first");
        exchange.runUntilCaughtUp(exchange.machines());
        member(EAST_BANK).cutPower();
        member(EAST_BANK).start();
        exchange.runUntilCaughtUp(members(EAST_BANK));

        member(EAST_BANK).rotBatch(RELEASES, 1);

        assertThat(readAt(EAST_BANK)).containsExactly("first");
        assertHappened(Milestone.DAMAGED_HISTORY_FOUND, Milestone.CLIENT_CHANGED_MEMBER);
    }

    /** Found by random seeds. */
    @Test
    void theScrubMendsARottenDirectoryBeforeALostIndexNeedsIt() {
        SimulatedMachine bank = member(EAST_BANK);
        int published = 0;
        for (; bank.storage().bytesOfHistory() == 0; published++) {
            desk.publish(releases, 0, "release " + published, 8_000);
            exchange.runFor(SECOND / 4);
        }
        bank.rotADirectory();
        exchange.runUntilMended(bank);

        exchange.cutPowerEverywhere();
        bank.storage().loseIndex();
        bank.start();

        assertHappened(Accident.BIT_ROT);
        SubscriberApp reader = exchange.readerOfOnly(EAST_BANK, releases);
        exchange.runUntil(() -> reader.unfinished().isEmpty());
        assertThat(reader.texts()).hasSize(published);
    }

    /** Found by random seeds. */
    @Test
    void aRestartedScrubDoesNotPauseForAllThatItReadBefore() {
        SimulatedMachine bank = member(EAST_BANK);
        for (int published = 0; published < 30; published++) {
            desk.publish(releases, 0, "release " + published, 8_000);
            exchange.runFor(3 * SECOND);
        }
        bank.cutPower();
        bank.start();

        exchange.runFor(15 * SECOND);

        assertThat(bank.scrubRounds()).isPositive();
    }

    @Test
    void aFailedSyncStopsTheNodeBeforeItVotes() {
        exchange.runFor(SECOND);
        List<Statement.Vote> votes = statementsOf(EAST_BANK, Statement.Vote.class);
        member(EAST_BANK).storage().failSoon(Accident.FAILED_SYNC);

        publishAndWait("release");

        assertHappened(Accident.FAILED_SYNC);
        assertThat(member(EAST_BANK).isRunning()).isFalse();
        assertThat(votes).isEmpty();
    }

    @Test
    void aReturningMemberCatchesUpDespiteLiesAboutHistory() {
        liar(SHIPPING_LINE, Lie.FALSE_HEIGHTS, Lie.HISTORY_ALTERED);
        liar(INSURER, Lie.HISTORY_ALTERED);
        Topic wide = topicOf("wide", 7);
        member(EAST_BANK).cutPower();
        publishEverywhereAndWait(wide, "missed");
        Runnable lift =
                exchange.network().block((from, _, message) -> from.isHonest() && message instanceof HistoryReply);

        member(EAST_BANK).start();
        exchange.runUntil(() -> exchange.count(Lie.HISTORY_ALTERED) > 0);
        assertThat(member(EAST_BANK).is(Standing.CATCHING_UP)).isTrue();
        lift.run();

        exchange.runUntilCaughtUp(members(EAST_BANK));
        assertHappened(Lie.FALSE_HEIGHTS);
    }
}
