package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.lie.SimulatedLiar;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Members leave. The last two founders stay, and have the apps. */
class VacatedSeatTest {
    private static final int RELEASES = 1;
    private static final long SECOND = World.SECOND;

    @SuppressWarnings("NullAway.Init")
    private SimulatedExchange exchange;

    @SuppressWarnings("NullAway.Init")
    private RandomRosterChanges members;

    @SuppressWarnings("NullAway.Init")
    private PublisherApp desk;

    @SuppressWarnings("NullAway.Init")
    private Topic releases;

    private int home;

    private void found(int founders, int partitions) {
        exchange = new SimulatedExchange(
                new World(1, Boolean.getBoolean("trace") ? System.out::println : null), founders, Tuning.DEFAULT);
        home = founders - 1;
        exchange.context().keyring().setHomes(List.of(home - 1, home));
        members = new RandomRosterChanges(exchange, false);
        desk = exchange.publisherAt(home, true);
        exchange.startAll();
        var created = new ArrayList<Topic>();
        exchange.createTopic("releases", partitions, home, created::add);
        exchange.runUntil(
                () -> exchange.context().checker().placedTopic("releases").isPresent() && !created.isEmpty());
        exchange.runUntilCaughtUp(exchange.machines());
        releases = created.getFirst();
    }

    private Publication publish(String text) {
        return desk.publish(releases, 0, text, 10);
    }

    private List<String> publishAndWait(int count) {
        List<String> texts = IntStream.range(0, count)
                .mapToObj(number -> "release " + number)
                .toList();
        texts.forEach(text -> exchange.runUntil(publish(text)::isAcknowledged));
        return texts;
    }

    private List<String> readAt(int member) {
        SubscriberApp subscriber = exchange.subscriberAt(member, releases);
        exchange.runUntilAppsAreDone();
        return subscriber.texts();
    }

    private void letLeave(int member) {
        members.letLeave(member);
        exchange.runUntil(() -> !exchange.context().members().contains(member));
    }

    private void letLeaveInTurn(int... leavers) {
        for (int leaver : leavers) {
            letLeave(leaver);
            exchange.runUntil(members::isDoneEverywhere);
        }
    }

    private boolean isVoteOn(int partition, Phase phase, PeerMessage message) {
        return message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(statement -> statement instanceof Statement.Vote vote
                                && vote.phase() == phase
                                && exchange.context().messageRecord().leavesOf(vote).stream()
                                        .anyMatch(leaf -> leaf.partition() == partition));
    }

    private static boolean proposesReleases(PeerMessage message) {
        return message instanceof Proposal proposal
                && proposal.entries().stream().anyMatch(entry -> entry.batch().partition() == RELEASES);
    }

    private List<Integer> generationsCertifying(int partition) {
        return exchange.context().messageRecord().ranges(partition).stream()
                .map(range ->
                        LeaderSchedule.generationOf(range.certificate().leaf().view()))
                .toList();
    }

    @Test
    void afterADeadMemberHasLeftTheOthersBearAFaultAgain() {
        found(5, 1);
        exchange.member(0).cutPower();
        letLeaveInTurn(0);

        exchange.member(1).cutPower();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
        assertThat(readAt(home)).containsExactly("release 4711");
    }

    @Test
    void whatTheLeaversAppHadCommittedIsCertifiedByThoseThatStay() {
        found(5, 1);
        Runnable heal = exchange.network().block((_, _, message) -> isVoteOn(RELEASES, Phase.ATTEST, message));
        exchange.publisherAt(1, true).publish(releases, 0, "last words", 10);
        exchange.runFor(SECOND / 10);
        letLeave(1);
        exchange.runUntil(() -> exchange.machines().stream().allMatch(machine -> machine.epochKnown() == 1));

        heal.run();
        exchange.runUntil(members::isDoneEverywhere);

        assertThat(readAt(home)).containsExactly("last words");
        assertThat(generationsCertifying(RELEASES)).containsOnly(1);
        assertThat(exchange.member(1).isRunning()).isFalse();
    }

    @Test
    void everyPartitionGoesOnWithinHalfASecondAndWithoutShowingALock() {
        found(5, 10);
        IntStream.range(0, 10).forEach(index -> desk.publish(releases, index, "before " + index, 10));
        exchange.runUntilAppsAreDone();
        var starts = new ArrayList<PeerMessage>();
        exchange.network().tap((_, message) -> {
            if (message instanceof NewViews news && news.views().stream().anyMatch(start -> start.partition() > 0)) {
                starts.add(message);
            }
        });

        letLeave(1);
        exchange.runUntil(() -> exchange.count(Milestone.NODE_RETIRED) == 5);
        List<Publication> after = IntStream.range(0, 10)
                .mapToObj(index -> desk.publish(releases, index, "after " + index, 10))
                .toList();

        assertThat(exchange.reaches(() -> after.stream().allMatch(Publication::isAcknowledged), SECOND / 2))
                .isTrue();
        assertThat(starts).isEmpty();
    }

    @Test
    void nobodyAccusesAVacantSeat() {
        found(5, 4);
        letLeaveInTurn(1);
        var objections = new ArrayList<Long>();
        exchange.network().tap((_, message) -> {
            if (message instanceof Heartbeat heartbeat) {
                objections.add(heartbeat.opinion().accused());
            }
        });

        exchange.runFor(10 * SECOND);

        assertThat(objections).containsOnly(0L);
    }

    /** With one liar it would be the f + 1 that name a base without its proof. */
    @Test
    void aNewViewThatHoldsTheLeaversWordIsRefused() {
        found(5, 1);
        letLeaveInTurn(0);
        var keyring = exchange.context().keyring();
        var roster = keyring.latest();
        long view = roster.generation().firstView(0) + 1;
        var base = new Leaf(RELEASES, view - 1, 1, roster.exchange());
        var change = new Statement.ViewChange(view, base, List.of());
        var words = IntStream.range(0, 3)
                .mapToObj(member -> {
                    var own = keyring.lastWith(member);
                    var key = keyring.nodeKeys(own, 0, member).signing();
                    return new Signed<>(
                            change,
                            Envelope.sign(own, 0, member, key, List.of(change)).proofOf(0));
                })
                .toList();
        var inspector = new Inspector(
                new Seat(roster, 0, 4),
                () -> roster,
                keyring.nodeKeys(roster, 0, 4).agreement(),
                exchange.context().signatures(),
                () -> 0);

        assertThatThrownBy(() -> inspector.inspect(
                        roster.generation().leader(RELEASES, view),
                        new NewViews(List.of(new NewView(view, base, null, words)))))
                .hasMessageContaining("of no member");
    }

    /** Seven bear two liars, and six only one. So the leaver and the next leader would be enough to name a base. */
    @Test
    void aLeaverAndALyingLeaderCannotPassOverACommittedBatch() {
        found(7, 1);
        publishAndWait(1);
        Generation next = exchange.context().keyring().latest().generation().without(0, 1);
        int leader = next.leader(RELEASES, next.firstView(0));
        exchange.conspiracy().recruit(exchange.member(0), List.of(), 0);
        exchange.conspiracy().recruit(exchange.member(leader), List.of(Lie.LEAVERS_VOUCH_FOR_A_BASE), 1);
        Runnable heal = exchange.network()
                .block((from, _, message) -> from.epochKnown() == 0 && isVoteOn(RELEASES, Phase.ATTEST, message));
        Publication release = publish("release 4711");
        exchange.runFor(SECOND / 10);

        letLeave(0);
        exchange.runUntil(members::isDoneEverywhere);
        heal.run();

        exchange.runUntil(release::isAcknowledged);
        assertThat(exchange.count(Lie.LEAVERS_VOUCH_FOR_A_BASE)).isPositive();
        assertThat(readAt(home)).containsExactly("release 0", "release 4711");
    }

    /** A lock from before the leave counts only once a quorum knows of no further recovery. No request waits, so nothing looks stalled. */
    @Test
    void aMemberThatTakesBackARecoveryHelpsToFinishWhatTheLeaveInterrupted() {
        found(5, 1);
        SimulatedMachine unaware = exchange.member(2);
        SimulatedLiar liar = exchange.conspiracy().recruit(exchange.member(1), List.of(Lie.RECOVERY_MADE_UP), 1);
        Runnable heal = exchange.network()
                .block((from, to, message) ->
                        isVoteOn(RELEASES, from.epochKnown() == 0 ? Phase.COMMIT : Phase.PREPARE, message)
                                || (to.equals(unaware) && (proposesReleases(message) || message instanceof LockChain)));
        publish("release 4711");
        exchange.runFor(SECOND / 10);
        desk.process().kill();
        letLeave(0);
        exchange.runFor(3 * SECOND);
        exchange.member(3).cutPower();
        assertThat(exchange.member(3).storage().wipe()).isTrue();
        exchange.member(3).start();
        exchange.runFor(3 * SECOND);
        assertThat(exchange.count(Lie.RECOVERY_MADE_UP)).isPositive();

        liar.turnsTo();
        heal.run();

        exchange.runUntil(() -> unaware.hasRekeyed(1));
    }

    /** A liar shows its attestation to the leaver alone, and the three others are no quorum of five. */
    @Test
    void aLeaverThatAloneHoldsTheProofTellsTheOthers() {
        found(5, 1);
        SimulatedMachine liar = exchange.member(2);
        SimulatedMachine leaver = exchange.member(1);
        exchange.conspiracy().recruit(liar, List.of(), 0);
        Runnable heal = exchange.network()
                .block((from, to, message) -> (from.equals(liar) || from.equals(leaver))
                        && !to.equals(leaver)
                        && isVoteOn(Catalog.GOVERNANCE_PARTITION, Phase.ATTEST, message));
        exchange.network()
                .block((_, to, message) ->
                        to.equals(liar) && isVoteOn(Catalog.GOVERNANCE_PARTITION, Phase.ATTEST, message));
        members.letLeave(1);
        for (int step = 0; step < 100_000 && leaver.epochKnown() == 0; step++) {
            exchange.runFor(50);
        }
        liar.cutPower();
        leaver.cutPower();
        exchange.runFor(10 * SECOND);
        assertThat(exchange.honest()).hasSize(3).allMatch(machine -> machine.epochKnown() == 0);

        heal.run();
        leaver.start();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
        assertThat(exchange.count(Milestone.FAREWELL_BROUGHT_THE_NEWS)).isPositive();
    }

    @Test
    void aHastySecondLeaveHaltsAPartitionThatTheLastGenerationHasNotTouchedUntilARecovery() {
        found(6, 1);
        List<String> texts = publishAndWait(3);
        Runnable heal = exchange.network().block((_, _, message) -> proposesReleases(message));
        letLeave(0);
        exchange.runUntil(
                () -> generationsCertifying(Catalog.GOVERNANCE_PARTITION).contains(1));
        letLeave(1);
        exchange.runUntil(() -> exchange.honest().stream().allMatch(machine -> machine.epochKnown() == 2));
        heal.run();

        Publication release = publish("release 4711");
        exchange.runFor(60 * SECOND);

        assertThat(release.isAcknowledged()).isFalse();
        assertThat(generationsCertifying(RELEASES)).containsOnly(0);

        var attempt = new RecoveryAttempt(exchange, 1);
        exchange.honest().forEach(attempt::report);
        assertThat(attempt.plan(false)).isTrue();
        exchange.honest().forEach(attempt::enact);
        exchange.startAll();
        exchange.runUntil(release::isAcknowledged);
        assertThat(readAt(home)).startsWith(texts.toArray(String[]::new)).endsWith("release 4711");
    }

    @Test
    void aReporterEnactsARecoveryAlthoughOneOfItsSignersHasLeftSince() {
        found(5, 1);
        publishAndWait(1);
        exchange.conspiracy().recruit(exchange.member(0), List.of(), 0);
        var attempt = new RecoveryAttempt(exchange, 1);
        exchange.machines().forEach(attempt::report);
        assertThat(attempt.plan(false)).isTrue();
        exchange.member(2).kill();
        List.of(0, 1, 3, 4).forEach(member -> attempt.enact(exchange.member(member)));
        exchange.startAll();
        letLeave(1);

        // Three of its four signers are left.
        attempt.enact(exchange.member(2));
        exchange.startAll();
        exchange.member(0).cutPower();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
    }

    @Test
    void aMemberThatLosesItsDiskAndItsRosterRejoinsAmongFour() {
        found(7, 1);
        List<String> texts = publishAndWait(3);
        letLeaveInTurn(0, 2, 4);
        exchange.member(1).cutPower();
        assertThat(exchange.member(1).storage().wipe()).isTrue();
        assertThat(exchange.member(1).epochKnown()).isZero();

        exchange.member(1).start();
        exchange.runUntilCaughtUp(exchange.honest());
        exchange.member(3).cutPower();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
        assertThat(exchange.count(Milestone.REJOINED)).isOne();
        assertThat(readAt(1)).hasSize(texts.size() + 1);
    }

    /** The liars then have a quorum of the founders, which must excuse nothing. It leaves the verdict to LOST_RIGHTS_STAY_LOST. */
    @Test
    void aLyingLeaderCannotLogAForbiddenSliceAfterSixHaveLeft() {
        found(10, 1);
        letLeaveInTurn(0, 1, 2, 3, 4, 5);
        exchange.runUntil(() -> exchange.context().keyring().leakedEpochs() == 6);
        GuestApp app = exchange.guestAt(home - 1);
        app.publish(releases, 0);
        exchange.runUntilAppsAreDone();
        String owner = exchange.context().keyring().latest().memberName(home);
        var closing = new SetAccess("releases", Right.PUBLISH, AppSet.of(owner));
        var enacted = new ArrayList<SetAccess>();
        exchange.enact(home, List.of(closing), () -> enacted.add(closing));
        exchange.runUntil(() -> !enacted.isEmpty());

        exchange.conspiracy().recruit(exchange.member(exchange.leaderOf(RELEASES)), List.of(Lie.FORBIDDEN_SLICE), 1);
        app.publish(releases, 0);
        exchange.runUntilAppsAreDone();
        exchange.runFor(4 * SECOND);
        publishAndWait(1);

        assertThat(exchange.count(Lie.FORBIDDEN_SLICE)).isPositive();
    }

    /** Six that have left and one that stays are a quorum of the founders. */
    @Test
    void theKeysOfThoseWhoHaveLeftFoolNeitherAReaderNorTheNextMember() {
        found(10, 1);
        IntStream.of(7, 8, 9).forEach(member -> exchange.member(member).cutPower());
        List<String> texts = publishAndWait(300);
        exchange.startAll();
        letLeaveInTurn(0, 1, 2, 3, 4, 5);
        exchange.runUntil(() -> exchange.context().keyring().leakedEpochs() == 6);
        exchange.conspiracy().recruit(exchange.member(6), RetiredKeyLies.LIES, 1);

        assertThat(readAt(6)).isEqualTo(texts);
        members.addASeat();
        exchange.runUntil(() -> exchange.context().size() == 11);
        exchange.startAll();
        exchange.runUntilCaughtUp(exchange.honest());

        assertThat(readAt(10)).isEqualTo(texts);
        assertThat(exchange.count(Lie.HISTORY_BY_RETIRED_KEYS)).isPositive();
        assertThat(exchange.count(Milestone.ANCHOR_SERVED)).isPositive();
    }
}
