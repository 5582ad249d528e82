package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

class LyingLeaderTest extends SevenMemberStory {
    @Test
    void aReleaseIsLoggedOnceEvenWhenTheLeaderTellsTwoStories() {
        liar(NORTH_PORT, Lie.TWO_PROPOSALS_FOR_ONE_SLOT);
        liar(SHIPPING_LINE, Lie.VOTES_FOR_EVERYTHING);
        victimsAre(EAST_BANK, WEST_BANK);

        publishAndWait("release container 4711");
        exchange.cutPowerEverywhere();
        exchange.startAll();
        exchange.runUntilCaughtUp(exchange.honest());

        assertHappened(Lie.TWO_PROPOSALS_FOR_ONE_SLOT, Milestone.RIVAL_BATCH_PREPARED);
        assertThat(readAt(EAST_BANK)).containsExactly("release container 4711");
    }

    @Test
    void aRestartedMemberDoesNotPrepareASecondStory() {
        liar(NORTH_PORT, Lie.SECOND_STORY_AFTER_A_RESTART);
        Runnable lift = loseVotes(Phase.PREPARE, exchange.machines());
        Publication release = publish("release");
        exchange.runFor(SECOND / 5);

        member(EAST_BANK).cutPower();
        member(EAST_BANK).start();
        exchange.runFor(SECOND / 2);
        lift.run();
        exchange.runUntil(release::isAcknowledged);

        assertHappened(Lie.SECOND_STORY_AFTER_A_RESTART);
        assertThat(exchange.count(Milestone.RIVAL_BATCH_PREPARED)).isZero();
    }

    @Test
    void twinLeadersCannotForkTheLog() {
        SimulatedMachine twin = exchange.addTwinOf(NORTH_PORT);
        twin.start();
        exchange.runUntilCaughtUp(List.of(twin));
        publishAndWait("before");
        exchange.network()
                .block((from, to, message) -> (message instanceof Proposal || message instanceof Relay)
                        && (from.equals(twin) || from.member() >= EAST_BANK)
                                != (to.equals(twin) || to.member() >= EAST_BANK));

        publish("release");
        exchange.publisherAt(EAST_BANK, true).publish(releases, 0, "hold", 10);
        exchange.runUntil(() -> exchange.count(Milestone.RIVAL_BATCH_PREPARED) > 0);
        exchange.network().heal();
        exchange.runUntilAppsAreDone();

        assertThat(readAt(SOUTH_PORT))
                .containsExactlyInAnyOrder("before", "release", "hold")
                .isEqualTo(readAt(INSURER));
    }

    @Test
    void aBatchCommittedWithTwoHonestMembersInTheDarkIsStillCertified() {
        liar(NORTH_PORT, Lie.PROPOSAL_WITHHELD, Lie.ATTEST_WITHHELD);
        liar(SHIPPING_LINE, Lie.ATTEST_WITHHELD);
        victimsAre(EAST_BANK, WEST_BANK);

        Publication release = publishAndWait("release");

        assertHappened(Lie.PROPOSAL_WITHHELD, Lie.ATTEST_WITHHELD, Milestone.CHAIN_INHERITED);
        assertThat(release.receipt().signers()).contains(EAST_BANK, WEST_BANK);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "FORGED_SLICE",
                "FORGED_SLICE_CALLED_INHERITED",
                "FALSE_DATE",
                "FALSE_OFFSET",
                "FALSE_GOVERNANCE_HEIGHT"
            })
    void aLeaderThatProposesAFalseBatchIsReplaced(Lie lie) {
        liar(NORTH_PORT, lie);
        liar(SHIPPING_LINE, Lie.VOTES_FOR_EVERYTHING);

        Publication release = publishAndWait("release");

        assertHappened(lie);
        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
        assertThat(release.receipt().offset()).isZero();
    }

    @Test
    void aLeaderCannotPinAnOldGovernanceHeight() {
        publishAndWait("first");
        topicOf("later", 1);
        exchange.runFor(15 * SECOND);
        liar(NORTH_PORT, Lie.OLD_GOVERNANCE_HEIGHT);

        Publication second = publishAndWait("second");

        assertHappened(Lie.OLD_GOVERNANCE_HEIGHT);
        // Two topics, and a checkpoint after each.
        assertThat(second.receipt().proof().batch().header().governanceHeight()).isEqualTo(4);
    }

    @Test
    void aFirstMessageCannotBeReplayedAfterEveryoneHasRestarted() {
        publishAndWait("first");
        exchange.runUntilCaughtUp(exchange.machines());
        liar(NORTH_PORT, Lie.REPLAYED_SLICE);
        exchange.cutPowerEverywhere();
        exchange.startAll();
        exchange.runUntilCaughtUp(exchange.machines());

        publishAndWait("second");

        assertHappened(Lie.REPLAYED_SLICE);
        assertThat(readAt(EAST_BANK)).containsExactly("first", "second");
    }

    @Test
    void aCensorWithHealthyHeartbeatsIsReplacedThoughItServesOthersWell() {
        liar(NORTH_PORT, Lie.CENSORSHIP);
        victimsAre(CUSTOMS);
        PublisherApp friend = exchange.publisherAt(EAST_BANK, true);

        Publication release = publish("release");
        for (int i = 0; i < 100 && !release.isAcknowledged(); i++) {
            friend.publish(releases, 0, "favour " + i, 10);
            exchange.runFor(SECOND / 10);
        }

        assertHappened(Lie.CENSORSHIP);
        assertThat(release.receipt().offset()).isPositive();
        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
    }

    @Test
    void aLeaderThatDragsIsReplaced() {
        liar(NORTH_PORT, Lie.PROPOSAL_DRAGGED);

        for (int i = 0; i < 20 && exchange.leaderOf(RELEASES) == NORTH_PORT; i++) {
            publishAndWait("release " + i);
        }

        assertHappened(Lie.PROPOSAL_DRAGGED);
        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
    }

    @Test
    void badTagsCostOnlyASignatureCheck() {
        exchange.conspiracy().rogueApps().publishWithBadTags(RELEASES, EAST_BANK);

        exchange.runUntil(() -> member(WEST_BANK).height(RELEASES) == 1);

        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void anInheritedRequestThatSomeCannotCheckDoesNotWedgeThePartition() {
        liar(NORTH_PORT, Lie.GOOD_TAGS_ON_A_BAD_SIGNATURE, Lie.ATTEST_WITHHELD);
        liar(INSURER, Lie.ATTEST_WITHHELD);
        victimsAre(EAST_BANK, WEST_BANK);
        Runnable lift = loseVotes(Phase.COMMIT, exchange.machines());
        List<Statement.Vote> votes = statementsOf(CUSTOMS, Statement.Vote.class);
        List<List<Statement.Vote>> victimsVotes =
                List.of(statementsOf(EAST_BANK, Statement.Vote.class), statementsOf(WEST_BANK, Statement.Vote.class));

        Publication release = publish("release");
        exchange.runUntil(() -> votes.stream().anyMatch(vote -> vote.phase() == Phase.COMMIT));
        lift.run();
        exchange.runUntil(() -> release.isAcknowledged() && member(CUSTOMS).height(RELEASES) == 1);

        assertHappened(Lie.GOOD_TAGS_ON_A_BAD_SIGNATURE, Milestone.CHAIN_INHERITED);
        // The receipt's signers do not show it: a liar that got a hedge may answer first, with the vote that it
        // withheld.
        assertThat(victimsVotes).allMatch(cast -> cast.stream().anyMatch(vote -> vote.phase() == Phase.ATTEST));
        assertThat(release.receipt().proof().batch().header().sliceCount()).isEqualTo(2);
    }

    @Test
    void repeatedAndForgedVotesDoNotMakeAQuorum() {
        liar(NORTH_PORT, Lie.VOTES_FOR_EVERYTHING, Lie.VOTE_REPEATED);
        liar(SHIPPING_LINE, Lie.VOTES_FOR_EVERYTHING, Lie.FORGED_SIGNATURE);
        victimsAre(CUSTOMS, SOUTH_PORT);
        Runnable lift = exchange.network().isolate(members(EAST_BANK, WEST_BANK, INSURER));

        Publication release = publish("release");
        exchange.runFor(10 * SECOND);
        assertHappened(Lie.VOTE_REPEATED, Lie.FORGED_SIGNATURE);
        assertThat(release.isAcknowledged()).isFalse();

        lift.run();
        exchange.runUntil(release::isAcknowledged);
    }

    @Test
    void garbledAndReplayedMessagesStopNobody() {
        liar(NORTH_PORT, Lie.GARBLED_BYTES, Lie.OLD_MESSAGE_REPLAYED);
        liar(SHIPPING_LINE, Lie.GARBLED_BYTES, Lie.OLD_MESSAGE_REPLAYED);

        for (int i = 0; i < 20; i++) {
            publishAndWait("release " + i);
            exchange.runFor(SECOND / 2);
        }

        assertHappened(Lie.GARBLED_BYTES, Lie.OLD_MESSAGE_REPLAYED, Milestone.MESSAGE_REJECTED);
        assertThat(readAt(EAST_BANK)).hasSize(20);
    }
}
