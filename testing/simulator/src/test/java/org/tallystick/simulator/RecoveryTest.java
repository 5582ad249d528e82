package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** More than f nodes forget their votes, and a quorum of authorities resumes publishing. */
class RecoveryTest extends SevenMemberStory {
    private final List<SimulatedMachine> all = exchange.machines();
    private final List<SimulatedMachine> three = members(CUSTOMS, NORTH_PORT, SOUTH_PORT);

    @Test
    void threeRestoredBackupsStopPublishingUntilARecoveryIsEnacted() throws Exception {
        publishAndWait("before the backup");
        List<SimulatedStorage.Backup> backups = backUp(three);
        publishAndWait("after the backup");
        restore(three, backups);
        three.forEach(SimulatedMachine::start);
        Publication stuck = assertHalted();

        ApprovedRecovery recovery = new RecoveryRun(exchange, 1).report(all).finish(all);

        assertThat(recovery.plan().lossCount()).isZero();
        exchange.runUntil(stuck::isAcknowledged);
        exchange.runUntilCaughtUp(all);
        assertThat(readAt(CUSTOMS)).containsExactly("before the backup", "after the backup", "stuck");
        assertThat(member(CUSTOMS).views().values()).allMatch(view -> LeaderSchedule.recoveryOf(view) == 1);
    }

    @Test
    void threeEmptyDisksFetchABaseThatNobodyHasCertified() throws Exception {
        publishAndWait("certified");
        exchange.runUntilCaughtUp(all);
        Runnable heal = loseVotes(Phase.ATTEST, all);
        Publication locked = publish("locked");
        exchange.runFor(SECOND / 5);
        exchange.cutPowerEverywhere();
        heal.run();
        wipe(three);

        var run = new RecoveryRun(exchange, 1).report(all);
        assertThat(run.plan().bases().of(RELEASES).height()).isEqualTo(2);
        assertThat(locked.isAcknowledged()).isFalse();
        run.finish(all);

        exchange.runUntil(locked::isAcknowledged);
        exchange.runUntilCaughtUp(all);
        assertThat(readAt(NORTH_PORT)).containsExactly("certified", "locked");
    }

    /** Stuck locks are also shown unasked, but only after a long wait and ten a second. */
    @Test
    void emptyNodesAskForHundredsOfUncertifiedBasesAtOnce() throws Exception {
        Topic wide = topicOf("wide", 500);
        // Every PREPARE leaves before the first COMMIT, so that none is lost in an envelope with one.
        Runnable hurry =
                exchange.network().delay(SECOND / 5, (_, _, message) -> VoteFilter.carries(message, Phase.PREPARE));
        Runnable heal = loseVotes(Phase.COMMIT, all);
        // One home lets in only so much that is unacknowledged.
        List<PublisherApp> publishers = Stream.of(CUSTOMS, SOUTH_PORT, EAST_BANK, INSURER)
                .map(home -> exchange.publisherAt(home, true))
                .toList();
        IntStream.range(0, 500).forEach(index -> publishers.get(index % 4).publish(wide, index, "locked " + index, 10));
        exchange.runFor(SECOND / 2);
        exchange.cutPowerEverywhere();
        hurry.run();
        heal.run();
        wipe(three);
        var run = new RecoveryRun(exchange, 1).report(all);
        assertThat(run.plan().bases().bases()).hasSizeGreaterThan(500);

        run.finish(all);

        assertThat(exchange.reaches(() -> all.stream().allMatch(SimulatedMachine::isVoting), 10 * SECOND))
                .isTrue();
        exchange.runUntilAppsAreDone();
    }

    @Test
    void theHonestFiveRecoverFromOneLostDiskWhileTwoLiarsWithholdEverything() throws Exception {
        publishAndWait("first");
        exchange.runUntilCaughtUp(all);
        liar(WEST_BANK, Lie.SILENCE);
        liar(INSURER, Lie.SILENCE);
        victimsAre(CUSTOMS, NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK);
        wipe(members(NORTH_PORT));
        member(NORTH_PORT).start();
        Publication stuck = assertHalted();

        List<SimulatedMachine> honest = exchange.honest();
        ApprovedRecovery recovery = new RecoveryRun(exchange, 1).report(honest).finish(honest);

        assertThat(recovery.plan().missingIn(exchange.context().founders().roster()))
                .containsExactly(WEST_BANK, INSURER);
        exchange.runUntil(stuck::isAcknowledged);
        assertThat(readAt(NORTH_PORT)).containsExactly("first", "stuck");
        assertHappened(Lie.SILENCE);
    }

    @Test
    void liarsThatReportNothingCannotLoseWhatOneHonestNodeHolds() throws Exception {
        leaveOneHonestHolder(releases);
        var run = new RecoveryRun(exchange, 1).report(all);
        run.falsify(WEST_BANK, _ -> List.of());
        run.falsify(INSURER, _ -> List.of());
        assertThat(run.plan().unsupplied()).containsExactly(CUSTOMS);

        run.supply(member(CUSTOMS));
        assertThat(run.plan().unsupplied()).isEmpty();
        assertThat(run.plan().losses()).isEmpty();
        // The holder is the last to start, so the other four and the liars are a quorum without it.
        ApprovedRecovery recovery = run.signedBy(exchange.honest());
        for (SimulatedMachine machine : all) {
            run.enact(machine, recovery);
        }
        members(NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK, INSURER)
                .forEach(SimulatedMachine::start);
        publishAndWait("after");

        member(CUSTOMS).start();
        exchange.runUntilCaughtUp(exchange.honest());
        assertThat(readAt(EAST_BANK)).containsExactly("shared", "rare 0", "rare 1", "rare 2", "after");
    }

    /** The empty nodes are given the topic's batches at once, and learn only later that it exists. */
    @Test
    void emptyNodesTakeTheBatchesOfATopicThatTheyDoNotKnowYet() throws Exception {
        Topic fresh = topicOf("fresh", 1);
        exchange.runUntilCaughtUp(all);
        members(SHIPPING_LINE, EAST_BANK).forEach(SimulatedMachine::kill);
        IntStream.range(0, 3).forEach(i -> publishTo(fresh, "rare " + i));
        exchange.runUntilCaughtUp(members(WEST_BANK, INSURER));
        wipe(three);
        var run = new RecoveryRun(exchange, 1).report(all);
        run.supply(member(INSURER));

        assertThat(run.finish(all.subList(0, 5)).plan().lossCount()).isZero();

        publishTo(fresh, "after");
        exchange.runUntilCaughtUp(all.subList(0, 5));
        SubscriberApp reader = exchange.readerOfOnly(CUSTOMS, fresh);
        exchange.runUntil(() -> reader.texts().size() == 4);
    }

    /** No supply can save those batches, so to ask for one would keep that member from signing for good. */
    @Test
    void oneThatStillHoldsThemWhenTheTopicIsLostIsToldToReportFromAnEmptyFolder() throws Exception {
        Topic fresh = topicOf("fresh", 1);
        exchange.runUntilCaughtUp(all);
        members(SHIPPING_LINE, EAST_BANK).forEach(SimulatedMachine::kill);
        IntStream.range(0, 3).forEach(i -> publishTo(fresh, "rare " + i));
        exchange.runUntilCaughtUp(members(WEST_BANK, INSURER));
        wipe(three);
        var first = new RecoveryRun(exchange, 1).report(all);
        first.supply(member(INSURER));
        first.enact(member(CUSTOMS), first.signedBy(all));
        all.subList(1, 7).forEach(machine -> machine.storage().loseAll());

        var second = new RecoveryRun(exchange, 2).report(all);
        second.supply(member(CUSTOMS));

        assertThat(second.plan().losses())
                .extracting(RecoveryPlan.Loss::partition)
                .contains(fresh.partitionId(0));
        assertThat(second.plan().strayed()).containsExactly(CUSTOMS);
    }

    /** A supply saves this topic, so to send its holders to an empty folder would lose acknowledged messages (P1). */
    @Test
    void butNotOneThatHasYetToSupplyTheTopicsCreation() throws Exception {
        members(SHIPPING_LINE, EAST_BANK).forEach(SimulatedMachine::kill);
        var created = new ArrayList<Topic>();
        exchange.createTopic("fresh", 1, CUSTOMS, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        exchange.runUntilCaughtUp(three);
        publishTo(created.getFirst(), "rare");
        exchange.runUntilCaughtUp(members(WEST_BANK, INSURER));
        wipe(three);
        var run = new RecoveryRun(exchange, 1).report(all);

        assertThat(run.plan().unsupplied()).containsExactly(WEST_BANK, INSURER);
        assertThat(run.plan().strayed()).isEmpty();

        run.supply(member(INSURER));
        assertThat(run.plan().losses()).isEmpty();
    }

    @Test
    void anEmptyNodeStaysSilentUntilItHoldsTheBase() throws Exception {
        publishAndWait("acknowledged");
        exchange.runUntilCaughtUp(all);
        liar(WEST_BANK, Lie.LOCK_HIDDEN);
        liar(INSURER, Lie.LOCK_HIDDEN);
        wipe(three);
        var run = new RecoveryRun(exchange, 1).report(all);
        // With the liars, the three empty nodes would be a quorum that knows of no batch.
        exchange.network().tap((from, message) -> {
            if (three.contains(from) && from.height(RELEASES) == 0 && message instanceof Envelope envelope) {
                assertThat(envelope.statements())
                        .noneMatch(said -> said instanceof Statement.ViewChange viewChange
                                && viewChange.partition() == RELEASES
                                && viewChange.lock().height() == 0)
                        .noneMatch(said -> said instanceof Statement.LockHeight lock
                                && lock.partition() == RELEASES
                                && lock.height() == 0);
            }
        });
        Runnable heal = exchange.network()
                .block((_, _, message) -> message instanceof LockChain
                        || (message instanceof HistoryReply reply
                                && reply.ranges().stream().anyMatch(range -> range.partition() == RELEASES)
                                && reply.ranges().stream().noneMatch(range -> range.partition() == 0)));
        run.finish(all);
        Publication waiting = exchange.publisherAt(EAST_BANK, true).publish(releases, 0, "after", 10);
        exchange.runFor(20 * SECOND);
        assertThat(three).allMatch(machine -> machine.height(0) > 0 && machine.height(RELEASES) == 0);

        heal.run();
        exchange.runUntil(waiting::isAcknowledged);
        assertThat(readAt(CUSTOMS)).containsExactly("acknowledged", "after");
    }

    @Test
    void batchesThatHaveExpiredAreSuppliedAsATrimPoint() throws Exception {
        Topic brief = topicOf("brief", 1, new Retention(1000, Retention.UNLIMITED));
        leaveOneHonestHolder(brief, () -> exchange.runUntilExpired(brief));
        List<SimulatedMachine> honest = exchange.honest();
        var run = new RecoveryRun(exchange, 1).report(honest);

        assertThat(run.supply(member(CUSTOMS))).anyMatch(range -> range.start() != null);
        assertThat(run.finish(honest).plan().lossCount()).isZero();

        publishEverywhereAndWait(brief, "after");
        exchange.runUntilCaughtUp(honest);
    }

    @Test
    void aCertificateWhoseBatchesLiarsNeverSupplyIsALossAndNoBase() throws Exception {
        leaveOneHonestHolder(releases);
        var run = new RecoveryRun(exchange, 1).report(all.subList(1, 7));
        // The last batch alone proves nothing of those before it.
        run.supply(member(INSURER))
                .replaceAll(whole -> new SuppliedRange(
                        null,
                        new CertifiedRange(
                                List.of(whole.range().last()), whole.range().certificate())));

        RecoveryPlanner.Outcome outcome = run.plan();

        assertThat(outcome.bases().of(RELEASES).height()).isEqualTo(1);
        assertThat(outcome.unsupplied()).containsExactly(WEST_BANK, INSURER);
        assertThat(outcome.plan().losses()).containsExactly(new RecoveryPlan.Loss(RELEASES, 1, 4));
        ApprovedRecovery recovery = run.signedBy(all.subList(1, 7));
        assertThatThrownBy(() -> run.enact(member(CUSTOMS), recovery)).hasMessageContaining("keeps only 1");
    }

    @Test
    void reportsWithAHugeViewOrALockWithoutItsBatchesAreLeftOut() throws Exception {
        publishAndWait("first");
        exchange.runUntilCaughtUp(all);
        liar(WEST_BANK, Lie.ASKS_FOR_VIEWS, Lie.LOCK_INVENTED, Lie.OLD_MESSAGE_REPLAYED);
        liar(INSURER, Lie.ASKS_FOR_VIEWS, Lie.LOCK_INVENTED, Lie.OLD_MESSAGE_REPLAYED);
        Runnable heal = loseVotes(Phase.PREPARE, exchange.honest());
        Publication second = publish("second");
        exchange.runFor(SECOND / 5);
        exchange.cutPowerEverywhere();
        heal.run();
        wipe(members(SOUTH_PORT));
        var run = new RecoveryRun(exchange, 1).report(all);
        run.falsify(WEST_BANK, claims -> withLock(claims, lock -> new LockChain(lock.proof(), List.of())));
        run.falsify(
                INSURER,
                claims -> withLock(claims, lock -> {
                    QuorumProof real = lock.proof();
                    var huge = new Leaf(
                            RELEASES,
                            1L << 61,
                            real.leaf().height(),
                            real.leaf().batchHash());
                    return new LockChain(
                            new QuorumProof(real.phase(), huge, real.path(), real.votes()), lock.batches());
                }));

        run.finish(exchange.honest());
        members(WEST_BANK, INSURER).forEach(SimulatedMachine::start);

        assertThat(run.rejected).containsOnlyKeys(WEST_BANK, INSURER);
        exchange.runUntil(second::isAcknowledged);
        assertThat(member(CUSTOMS).views().values()).allMatch(view -> LeaderSchedule.recoveryOf(view) == 1);
        assertThat(readAt(SOUTH_PORT)).containsExactly("first", "second");
    }

    @Test
    void aReportHaltsItsNodeAcrossRestartsUntilALaterRecoveryIsEnacted() throws Exception {
        publishAndWait("first");
        exchange.runUntilCaughtUp(all);
        var abandoned = new RecoveryRun(exchange, 1).report(three);
        List<Statement> said = statementsOf(CUSTOMS, Statement.class);
        three.forEach(SimulatedMachine::start);
        Publication stuck = assertHalted();
        assertThat(said).isEmpty();
        SubscriberApp reader = exchange.readerOfOnly(CUSTOMS, releases);
        exchange.runUntil(() -> reader.texts().contains("first"));
        ApprovedRecovery neverEnacted = abandoned.report(all).signedBy(all);

        var later = new RecoveryRun(exchange, 2).report(all);
        assertThatThrownBy(() -> abandoned.enact(member(CUSTOMS), neverEnacted))
                .hasMessageContaining("gone on to recovery 2");
        later.finish(all);

        exchange.runUntil(stuck::isAcknowledged);
        assertThatThrownBy(() -> new RecoveryRun(exchange, 2).report(three)).hasMessageContaining("at least 3");
    }

    @Test
    void fewerThanAQuorumOfAuthoritiesWhoseNodesHaveReportedEnactNothing() throws Exception {
        var run = new RecoveryRun(exchange, 1).report(all.subList(0, 5));
        ApprovedRecovery byFour = run.signedBy(all.subList(0, 4));
        ApprovedRecovery withOneThatStillVotes = run.signedBy(all.subList(1, 6));

        assertThatThrownBy(() -> run.enact(member(CUSTOMS), byFour)).hasMessageContaining("5 members");
        assertThatThrownBy(() -> run.enact(member(CUSTOMS), withOneThatStillVotes))
                .hasMessageContaining("have reported");
    }

    @Test
    void replayingARecoveryExcusesNoVoteThatWasCastAfterIt() throws Exception {
        publishAndWait("first");
        var run = new RecoveryRun(exchange, 1).report(all);
        List<SimulatedStorage.Backup> halted = backUp(members(CUSTOMS));
        ApprovedRecovery recovery = run.finish(all);
        publishAndWait("second");
        exchange.runUntilCaughtUp(all);
        long found = exchange.count(Milestone.AMNESIA_FOUND);

        restore(members(CUSTOMS), halted);
        run.enact(member(CUSTOMS), recovery);
        wipe(members(NORTH_PORT));
        new RecoveryRun(exchange, 1).report(members(NORTH_PORT));
        assertThat(run.enact(member(NORTH_PORT), recovery))
                .as("a disk that has made another report is excused")
                .isFalse();
        assertThat(run.enact(member(SOUTH_PORT), recovery))
                .as("a disk is excused twice")
                .isFalse();
        exchange.startAll();

        exchange.runUntil(() -> exchange.count(Milestone.AMNESIA_FOUND) == found + 2);
        exchange.runUntilCaughtUp(all);
        publishAndWait("third");
        assertThat(readAt(CUSTOMS)).containsExactly("first", "second", "third");
    }

    @Test
    void nodesThatMissedTheRecoveryOrLostItLearnItFromTheirPeers() throws Exception {
        publishAndWait("first");
        exchange.runUntilCaughtUp(all);
        new RecoveryRun(exchange, 1).report(all.subList(0, 5)).finish(all.subList(0, 5));
        exchange.runUntilCaughtUp(all);
        wipe(members(CUSTOMS));
        member(CUSTOMS).start();
        exchange.runUntilCaughtUp(all);

        Topic later = topicOf("later", 7);
        long viewChanges = exchange.count(Milestone.VIEW_CHANGE);
        publishEverywhereAndWait(later, "new");

        assertThat(exchange.count(Milestone.VIEW_CHANGE))
                .as("none before a new topic's first batches")
                .isEqualTo(viewChanges);
        for (SimulatedMachine machine : all) {
            assertThat(machine.views().values()).hasSize(9).allMatch(view -> LeaderSchedule.recoveryOf(view) == 1);
            assertThat(machine.whileStopped(StoppedReplica::status).enacted().number())
                    .isEqualTo(1);
        }
    }

    @Test
    void aGroupThatOnlyFollowsTheGovernanceLogRecoversByItself() throws Exception {
        var large = new SimulatedExchange(new World(1, null), 7, 2, Tuning.DEFAULT);
        large.groups().forEach(SimulatedExchange::startAll);
        var topics = new ArrayList<Topic>();
        large.createTopic(
                "first",
                3,
                CUSTOMS,
                first -> large.createTopic("second", 3, CUSTOMS, second -> topics.addAll(List.of(first, second))));
        large.runUntil(() -> !topics.isEmpty());
        Topic topic =
                topics.stream().filter(each -> each.groupOf(0) == 1).findFirst().orElseThrow();
        PublisherApp publisher = large.publisherAt(INSURER, true);
        publisher.publish(topic, 0, "before", 10);
        large.runUntilAppsAreDone();
        List<SimulatedMachine> group = large.group(1).machines();
        large.group(1).runUntilCaughtUp(group);
        wipe(group.subList(0, 3));

        new RecoveryRun(large.group(1), 1).report(group).finish(group);

        IntStream.range(0, 3).forEach(index -> publisher.publish(topic, index, "after " + index, 10));
        SubscriberApp subscriber = large.subscriberAt(CUSTOMS, topic);
        large.runUntilAppsAreDone();
        large.group(1).runUntilCaughtUp(group);
        assertThat(subscriber.texts()).containsExactlyInAnyOrder("before", "after 0", "after 1", "after 2");
    }

    private void leaveOneHonestHolder(Topic topic) {
        leaveOneHonestHolder(topic, () -> {});
    }

    /** Customs, two liars and two ports certify three batches without the others, and the ports then restore their backups. */
    private void leaveOneHonestHolder(Topic topic, Runnable beforeTheRestore) {
        publishTo(topic, "shared");
        exchange.runUntilCaughtUp(all);
        liar(WEST_BANK);
        liar(INSURER);
        List<SimulatedMachine> ports = members(NORTH_PORT, SOUTH_PORT);
        members(SHIPPING_LINE, EAST_BANK).forEach(SimulatedMachine::kill);
        List<SimulatedStorage.Backup> backups = backUp(ports);
        IntStream.range(0, 3).forEach(i -> publishTo(topic, "rare " + i));
        beforeTheRestore.run();
        exchange.runUntilCaughtUp(members(CUSTOMS, WEST_BANK, INSURER));
        restore(ports, backups);
    }

    private void publishTo(Topic topic, String text) {
        exchange.runUntil(desk.publish(topic, 0, text, 10)::isAcknowledged);
    }

    private static List<NodeReport.Claim> withLock(List<NodeReport.Claim> claims, UnaryOperator<LockChain> change) {
        return claims.stream()
                .map(claim -> claim.partition() != RELEASES
                        ? claim
                        : new NodeReport.Claim(
                                RELEASES, claim.head(), change.apply(Objects.requireNonNull(claim.lock()))))
                .toList();
    }

    private Publication assertHalted() {
        Publication stuck = publish("stuck");
        exchange.runFor(60 * SECOND);
        assertThat(stuck.isAcknowledged()).isFalse();
        return stuck;
    }

    private static List<SimulatedStorage.Backup> backUp(List<SimulatedMachine> machines) {
        return machines.stream().map(machine -> machine.storage().backUp()).toList();
    }

    private static void restore(List<SimulatedMachine> machines, List<SimulatedStorage.Backup> backups) {
        for (int i = 0; i < machines.size(); i++) {
            machines.get(i).kill();
            assertThat(machines.get(i).storage().rollBackTo(backups.get(i))).isTrue();
        }
    }

    private static void wipe(List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            machine.kill();
            assertThat(machine.storage().wipe()).isTrue();
        }
    }
}
