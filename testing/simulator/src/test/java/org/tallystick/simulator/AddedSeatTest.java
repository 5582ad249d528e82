package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.app.EndsAsker;
import org.tallystick.simulator.app.GovernanceApp;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.lie.SimulatedLiar;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Four members admit more. The first partition of their topic is led by member 1. */
class AddedSeatTest {
    private static final int RELEASES = 1;
    private static final long SECOND = World.SECOND;

    private final SimulatedExchange exchange = new SimulatedExchange(
            new World(1, Boolean.getBoolean("trace") ? System.out::println : null), 4, Tuning.DEFAULT);
    private final RandomRosterChanges members = new RandomRosterChanges(exchange, false);
    private final PublisherApp desk = exchange.publisherAt(0, true);
    private final Topic releases;

    AddedSeatTest() {
        exchange.startAll();
        var created = new ArrayList<Topic>();
        exchange.createTopic("releases", 1, 0, created::add);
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

    private List<String> readAt(int home) {
        SubscriberApp subscriber = exchange.subscriberAt(home, releases);
        exchange.runUntilAppsAreDone();
        return subscriber.texts();
    }

    private void addASeat() {
        int size = exchange.context().size();
        members.addASeat();
        exchange.runUntil(() -> exchange.context().size() > size);
        exchange.startAll();
    }

    private void growTo(int size) {
        while (exchange.context().size() < size) {
            addASeat();
            exchange.runUntil(members::isDoneEverywhere);
        }
    }

    private boolean isVoteOnReleases(Phase phase, PeerMessage message) {
        return message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(statement -> statement instanceof Statement.Vote vote
                                && vote.phase() == phase
                                && exchange.context().messageRecord().leavesOf(vote).stream()
                                        .anyMatch(leaf -> leaf.partition() == RELEASES));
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
    void aBatchThatTheOldQuorumHadCommittedIsCertifiedByTheNewOne() {
        Runnable heal = exchange.network().block((_, _, message) -> isVoteOnReleases(Phase.ATTEST, message));
        Publication release = publish("release 4711");
        exchange.runFor(SECOND / 10);
        addASeat();
        assertThat(release.isAcknowledged()).isFalse();

        heal.run();
        exchange.runUntil(members::isDoneEverywhere);

        assertThat(readAt(4)).containsExactly("release 4711");
        assertThat(exchange.context().messageRecord().log(RELEASES).getFirst().epoch())
                .isZero();
        assertThat(generationsCertifying(RELEASES)).containsOnly(1);
    }

    @Test
    void thePartitionsOfANewcomerThatHasNotStartedGoOnWithinHalfASecond() {
        var created = new ArrayList<Topic>();
        exchange.createTopic("busy", 5, 0, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        IntStream.range(0, 5).forEach(index -> desk.publish(created.getFirst(), index, "before " + index, 10));
        exchange.runUntilAppsAreDone();

        members.addASeat();
        exchange.runUntil(() -> exchange.count(Milestone.NODE_RETIRED) == 4);
        List<Publication> after = IntStream.range(0, 5)
                .mapToObj(index -> desk.publish(created.getFirst(), index, "after " + index, 10))
                .toList();

        assertThat(exchange.reaches(() -> after.stream().allMatch(Publication::isAcknowledged), SECOND / 2))
                .isTrue();
    }

    @Test
    void threeOfFiveCertifyNothing() {
        growTo(5);
        exchange.member(3).cutPower();
        exchange.member(4).cutPower();
        Publication release = publish("release 4711");
        exchange.runFor(20 * SECOND);
        assertThat(release.isAcknowledged()).isFalse();

        exchange.member(4).start();
        exchange.runUntil(release::isAcknowledged);
    }

    @Test
    void votesOfTheOldGenerationThatArriveLateAreNotCounted() {
        SimulatedMachine late = exchange.member(3);
        exchange.network()
                .block((_, to, message) -> to.equals(late)
                        && message instanceof HistoryReply reply
                        && reply.ranges().stream().anyMatch(range -> range.partition() == RELEASES));
        Runnable end = exchange.network()
                .delay(
                        5 * SECOND,
                        (_, to, message) -> to.equals(late)
                                && (proposesReleases(message) || isVoteOnReleases(Phase.ATTEST, message)));
        var attested = new ArrayList<PeerMessage>();
        exchange.network().tap((from, message) -> {
            if (from.equals(late) && isVoteOnReleases(Phase.ATTEST, message)) {
                attested.add(message);
            }
        });
        publishAndWait(1);
        end.run();
        addASeat();
        exchange.runFor(SECOND);
        assertThat(late.epochKnown()).isEqualTo(1);

        exchange.runFor(10 * SECOND);

        assertThat(attested).isEmpty();
    }

    @Test
    void aHastySecondSeatHaltsAPartitionThatTheLastGenerationHasNotTouchedUntilARecovery() {
        List<String> texts = publishAndWait(3);
        Runnable heal = exchange.network().block((_, _, message) -> proposesReleases(message));
        addASeat();
        exchange.runUntil(
                () -> generationsCertifying(Catalog.GOVERNANCE_PARTITION).contains(1));
        addASeat();
        exchange.runUntil(() -> exchange.machines().stream().allMatch(machine -> machine.epochKnown() == 2));
        heal.run();

        Publication release = publish("release 4711");
        exchange.runFor(60 * SECOND);

        assertThat(release.isAcknowledged()).isFalse();
        assertThat(generationsCertifying(RELEASES)).containsOnly(0);
        assertThat(generationsCertifying(Catalog.GOVERNANCE_PARTITION)).contains(2);
        assertThat(exchange.machines()).noneMatch(SimulatedMachine::isVoting);

        var recoveries = new StagedRecoveries(exchange);
        recoveries.recoverFrom(recoveries.backUp());
        exchange.runUntil(release::isAcknowledged);
        assertThat(readAt(5)).startsWith(texts.toArray(String[]::new)).endsWith("release 4711");
    }

    @Test
    @KnownBug("KN-42")
    void aSecondSeatThatIsSubmittedTooSoonHaltsNoPartition() {
        publishAndWait(3);
        Runnable heal = exchange.network().block((_, _, message) -> proposesReleases(message));
        addASeat();
        exchange.runUntil(
                () -> generationsCertifying(Catalog.GOVERNANCE_PARTITION).contains(1));
        members.addASeat();
        exchange.runFor(10 * SECOND);
        heal.run();

        assertThat(exchange.reaches(publish("release 4711")::isAcknowledged, 30 * SECOND))
                .isTrue();
    }

    @Test
    void aTopicThatIsPlacedAGenerationAfterItsCreationIsNotBehindTheGate() {
        SimulatedLiar leader = exchange.conspiracy().recruit(exchange.member(0), List.of(Lie.CHECKPOINT_WITHHELD), 1);
        Runnable heal = exchange.network()
                .block((_, _, message) -> message instanceof Proposal proposal
                        && proposal.entries().stream()
                                .anyMatch(entry -> entry.batch().partition() > RELEASES));
        int height = exchange.context().messageRecord().log(0).size();
        var created = new ArrayList<Topic>();
        exchange.createTopic("late", 1, 1, created::add);
        exchange.runUntil(() -> exchange.context().messageRecord().log(0).size() > height);
        addASeat();
        assertThat(exchange.context().checker().placedTopic("late")).isEmpty();
        leader.turnsTo();
        exchange.runUntil(
                () -> !created.isEmpty() && generationsCertifying(RELEASES).contains(1));

        addASeat();
        heal.run();

        exchange.runUntil(desk.publish(created.getFirst(), 0, "release 4711", 10)::isAcknowledged);
    }

    /** A liar that keeps the last ATTEST to itself could have acknowledged that batch. */
    @Test
    void aNewcomerGivesNoWordOnATopicsEndBeforeItHoldsWhatTheOldQuorumHadCommitted() {
        Runnable attest = exchange.network().block((_, _, message) -> isVoteOnReleases(Phase.ATTEST, message));
        Publication release = publish("release 4711");
        exchange.runFor(3 * SECOND);
        Runnable propose = exchange.network().block((_, _, message) -> proposesReleases(message));
        attest.run();
        addASeat();
        exchange.runFor(5 * SECOND);

        assertThat(wordOnReleases(0)).containsExactly(1L);
        assertThat(wordOnReleases(4)).isEmpty();

        propose.run();
        exchange.runUntil(() -> release.isAcknowledged() && members.isDoneEverywhere());

        assertThat(wordOnReleases(4)).containsExactly(exchange.member(0).height(RELEASES));
    }

    private List<Long> wordOnReleases(int member) {
        var answers = new ArrayList<ToClient>();
        AppId auditor = exchange.newApp(0, "auditor").credential().app();
        EndsAsker.ask(releases, exchange.context(), auditor, member, answers::add);
        exchange.runUntil(() -> answers.stream().anyMatch(ToClient.Answer.class::isInstance));
        return answers.stream()
                .flatMap(answer -> answer instanceof ToClient.Ends said ? said.ends().heights().stream() : Stream.of())
                .toList();
    }

    @Test
    void aSeatAfterARecoveryGivesUpNoCommit() {
        var recoveries = new StagedRecoveries(exchange);
        recoveries.recoverFrom(recoveries.backUp());
        Runnable heal = exchange.network().block((_, _, message) -> isVoteOnReleases(Phase.ATTEST, message));
        publish("release 4711");
        exchange.runFor(3 * SECOND);
        assertThat(exchange.member(0).heightOwed(RELEASES)).isOne();

        exchange.network().block((_, _, message) -> proposesReleases(message));
        heal.run();
        addASeat();
        exchange.runFor(3 * SECOND);

        assertThat(exchange.member(0).height(RELEASES)).isZero();
        assertThat(exchange.member(0).heightOwed(RELEASES)).isOne();
    }

    @Test
    void aReporterEnactsARecoveryAlthoughTheOthersHaveAddedASeatSince() {
        publishAndWait(1);
        exchange.conspiracy().recruit(exchange.member(1), List.of(), 0);
        var attempt = new RecoveryAttempt(exchange, 1);
        exchange.machines().forEach(attempt::report);
        assertThat(attempt.plan(false)).isTrue();
        exchange.member(3).kill();
        exchange.machines().subList(0, 3).forEach(attempt::enact);
        exchange.startAll();
        addASeat();

        // Only the three honest founders have signed it.
        attempt.enact(exchange.member(3));
        exchange.startAll();
        exchange.member(1).cutPower();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
    }

    @Test
    void aFounderThatLosesItsDiskAndItsRosterRejoinsAmongSeven() {
        List<String> texts = publishAndWait(3);
        growTo(7);
        exchange.member(2).cutPower();
        assertThat(exchange.member(2).storage().wipe()).isTrue();
        assertThat(exchange.member(2).epochKnown()).isZero();

        exchange.member(2).start();
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.member(0).cutPower();
        exchange.member(1).cutPower();

        exchange.runUntil(publish("release 4711")::isAcknowledged);
        assertThat(exchange.count(Milestone.REJOINED)).isOne();
        assertThat(readAt(2)).hasSize(texts.size() + 1);
    }

    @Test
    void threeFoundersThatLieAmongTenFoolNeitherAReaderNorTheNextMember() {
        List<String> texts = publishAndWait(600);
        growTo(10);
        exchange.runUntil(() -> exchange.context().keyring().leakedEpochs() == 6);
        for (int liar = 1; liar <= 3; liar++) {
            exchange.conspiracy().recruit(exchange.member(liar), RetiredKeyLies.LIES, 1);
        }

        assertThat(readAt(1)).isEqualTo(texts);
        growTo(11);
        exchange.runUntilCaughtUp(exchange.honest());

        assertThat(readAt(10)).isEqualTo(texts);
        assertThat(exchange.count(Lie.HISTORY_BY_RETIRED_KEYS)).isPositive();
        assertThat(exchange.count(Milestone.ANCHOR_SERVED)).isPositive();
    }

    @Test
    void aCandidateIsServedNoLongerOnceItsProposalHasExpired() {
        SeatChange change = members.nextSeat();
        BooleanSupplier isCaughtUp = exchange.startCandidates(change);
        long expiresAtMillis = exchange.context().world().trueDateMillis() + 10_000;
        GovernanceApp.enact(exchange.context(), 0, List.of(new ChangeSeat(change)), expiresAtMillis, () -> {});
        exchange.runUntil(isCaughtUp);

        exchange.runFor(30 * SECOND);

        assertThat(isCaughtUp.getAsBoolean()).isFalse();
    }

    @Test
    void aCandidateHasTheHistoryBeforeItsSeatAndSoStandsInForAFounderAtOnce() {
        publishAndWait(50);
        SeatChange change = members.nextSeat();
        BooleanSupplier isCaughtUp = exchange.startCandidates(change);
        assertThat(exchange.reaches(isCaughtUp, 10 * SECOND))
                .as("before the approval")
                .isFalse();

        exchange.enact(0, List.of(new ChangeSeat(change)), () -> {});
        exchange.runUntil(isCaughtUp);
        exchange.member(3).cutPower();
        exchange.network()
                .block((_, _, message) -> message instanceof HistoryReply reply
                        && reply.ranges().stream()
                                .anyMatch(range -> range.partition() == RELEASES
                                        && range.first().height() <= 50));
        members.enact(change, _ -> {});
        exchange.runUntil(() -> exchange.context().size() == 5);
        exchange.member(4).start();

        assertThat(exchange.reaches(publish("release 4711")::isAcknowledged, 3 * SECOND))
                .isTrue();
        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isZero();
    }
}
