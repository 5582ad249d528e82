package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;

class LeaderChangeTest extends SevenMemberStory {
    private static final int NEXT_LEADER = LeaderSchedule.leader(RELEASES, 1, 7);

    /** The first case is the short new lock: had it been prepared, it would outrank the longer one. */
    @ParameterizedTest
    @EnumSource(
            names = {
                "INHERITED_CHAIN_CUT_SHORT",
                "INHERITED_CHAIN_REPLACED",
                "NEW_VIEW_WITHHELD",
                "LOCK_HIDDEN",
                "LOCK_INVENTED"
            })
    void aLockedChainSurvivesALyingNewLeader(Lie lie) {
        lockButDoNotCertify("one", "two", "three");
        Digest locked = lastProposed();
        victimsAre(CUSTOMS, EAST_BANK, WEST_BANK);
        liar(NEXT_LEADER, lie);

        member(NORTH_PORT).cutPower();
        exchange.runUntilAppsAreDone();

        assertHappened(lie);
        assertThat(exchange.context().messageRecord().log(RELEASES).get(3).hash())
                .isEqualTo(locked);
    }

    @ParameterizedTest
    @EnumSource(names = {"NEW_VIEW_IGNORES_A_LOCK", "NEW_VIEW_WITH_TOO_FEW_REPORTS"})
    void aNewViewThatDropsALockIsRejected(Lie lie) {
        lockButDoNotCertify("one");
        Digest locked = lastProposed();
        liar(NEXT_LEADER, lie);

        member(NORTH_PORT).cutPower();
        exchange.runUntilAppsAreDone();

        assertHappened(lie, Milestone.MESSAGE_REJECTED);
        assertThat(exchange.context().messageRecord().log(RELEASES).get(1).hash())
                .isEqualTo(locked);
    }

    private final Set<Proposal> proposals = messagesFrom(NORTH_PORT, Proposal.class);

    private void lockButDoNotCertify(String... texts) {
        publishAndWait("certified");
        exchange.runUntilCaughtUp(exchange.machines());
        Runnable lift = loseVotes(Phase.COMMIT, exchange.machines());
        for (String text : texts) {
            publish(text);
            exchange.runFor(SECOND / 20);
        }
        lift.run();
    }

    private Digest lastProposed() {
        return List.copyOf(proposals).getLast().entries().getFirst().batch().hash();
    }

    @Test
    void anInheritedBatchIsNotJudgedByTheClockAgain() {
        lockButDoNotCertify("old");
        Digest locked = lastProposed();
        exchange.cutPowerEverywhere();
        exchange.runFor(100 * SECOND);
        exchange.startAll();

        exchange.runUntilAppsAreDone();

        assertHappened(Milestone.CHAIN_INHERITED);
        assertThat(exchange.context().messageRecord().log(RELEASES).get(1).hash())
                .isEqualTo(locked);
    }

    @Test
    void twoLiarsCannotDeposeAnHonestLeader() {
        liar(SHIPPING_LINE, Lie.ASKS_FOR_VIEWS, Lie.FALSE_REJOIN);
        liar(INSURER, Lie.ASKS_FOR_VIEWS, Lie.FALSE_REJOIN);

        for (int i = 0; i < 20; i++) {
            publishAndWait("release " + i);
            exchange.runFor(SECOND / 2);
        }

        assertHappened(Lie.ASKS_FOR_VIEWS, Lie.FALSE_REJOIN);
        assertThat(member(CUSTOMS).views()).containsEntry(RELEASES, 0L);
    }

    /** Found by random seeds, as a partition that never certified again. */
    @Test
    void liarsCannotKeepAPartitionByPassingItBetweenThem() {
        liar(NORTH_PORT, Lie.PROPOSAL_WITHHELD, Lie.LEADERSHIP_PASSED_AMONG_LIARS);
        liar(NEXT_LEADER, Lie.PROPOSAL_WITHHELD, Lie.LEADERSHIP_PASSED_AMONG_LIARS);
        victimsAre(exchange.context().founders().members().toArray(Integer[]::new));

        publishAndWait("release");

        assertHappened(Lie.PROPOSAL_WITHHELD, Lie.LEADERSHIP_PASSED_AMONG_LIARS);
    }

    /** Found by random seeds, as a leader that asked for two views by turns until its memory ran out. */
    @Test
    void aLeaderThatWantsOneViewWhileOthersWantAnotherDoesNotAskWithoutEnd() {
        publishAndWait("first");
        exchange.runFor(2 * SECOND);
        member(NORTH_PORT).cutPower();
        member(NORTH_PORT).start();
        exchange.runUntilCaughtUp(members(NORTH_PORT));
        Runnable lift = exchange.network()
                .block((from, _, message) -> from.member() == NORTH_PORT && message instanceof Envelope);
        List<Statement.AskView> asks = statementsOf(NORTH_PORT, Statement.AskView.class);

        Publication second = publish("second");
        exchange.runUntil(() -> !asks.isEmpty());
        // Stands in for three members that have heard a Rejoin while they thought the leader unfit.
        members(SOUTH_PORT, EAST_BANK, WEST_BANK)
                .forEach(machine -> say(machine, new Statement.AskView(RELEASES, 1, false)));
        exchange.runFor(SECOND / 2);
        lift.run();

        assertThat(asks).hasSizeLessThan(5);
        exchange.runUntil(second::isAcknowledged);
    }

    private void say(SimulatedMachine machine, Statement statement) {
        SimulatedMembers founders = exchange.context().founders();
        Envelope envelope = Envelope.sign(
                founders.roster(),
                0,
                machine.member(),
                founders.nodeKeys(machine.member()).signing(),
                List.of(statement));
        exchange.network().send(machine, List.of(NORTH_PORT), envelope.encode());
    }

    @Test
    void complainingIsNotLeaving() {
        List<Statement.AskView> complaints = statementsOf(CUSTOMS, Statement.AskView.class);
        Runnable lift =
                exchange.network().block((from, to, _) -> from.member() == NORTH_PORT && to.member() == CUSTOMS);
        exchange.runFor(2 * SECOND);
        publishAndWait("first");
        assertThat(complaints).isNotEmpty();

        lift.run();
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.runFor(5 * SECOND);
        members(EAST_BANK, WEST_BANK).forEach(SimulatedMachine::cutPower);

        assertThat(publishAndWait("second").receipt().signers()).contains(CUSTOMS);
        assertThat(member(CUSTOMS).views()).containsEntry(RELEASES, 0L);
    }

    @Test
    void idlePartitionsCostTwoEnvelopesWhenAMemberDiesAndThenNoSync() {
        topicOf("idle", 200);
        exchange.runFor(SECOND);
        Set<Envelope> signed = messagesFrom(SOUTH_PORT, Envelope.class);

        member(NORTH_PORT).cutPower();
        exchange.runFor(SECOND);
        long syncs = member(SOUTH_PORT).storage().syncs();
        exchange.runFor(20 * SECOND);

        assertThat(signed).hasSize(2);
        assertThat(member(SOUTH_PORT).storage().syncs()).isEqualTo(syncs);
    }

    @Test
    void aDeadMembersPartitionsMoveTogetherSpreadOverAllAndComeBack() {
        Topic wide = topicOf("wide", 420);
        List<Integer> its = IntStream.range(0, wide.partitionCount())
                .map(wide::partitionId)
                .filter(partition -> exchange.leaderOf(partition) == NORTH_PORT)
                .boxed()
                .toList();
        Set<Envelope> signed = messagesFrom(SOUTH_PORT, Envelope.class);

        member(NORTH_PORT).cutPower();
        publishEverywhereAndWait(wide, "during");

        assertThat(its.stream().collect(Collectors.groupingBy(exchange::leaderOf, Collectors.counting())))
                .hasSize(6)
                .allSatisfy((_, count) -> assertThat(count).isEqualTo(10));
        assertThat(signed.stream()
                        .filter(envelope ->
                                envelope.statements().stream().anyMatch(Statement.LockHeight.class::isInstance)))
                .hasSizeBetween(1, its.size() / 4);

        member(NORTH_PORT).start();
        exchange.runUntil(() -> exchange.leaderOf(its.getFirst()) == NORTH_PORT);
        assertThat(its).anyMatch(partition -> exchange.leaderOf(partition) != NORTH_PORT);
        exchange.runUntil(() -> its.stream().allMatch(partition -> exchange.leaderOf(partition) == NORTH_PORT));
    }

    @Test
    void aDeadSuccessorIsSkipped() {
        List<Statement.LockHeight> reports = statementsOf(CUSTOMS, Statement.LockHeight.class);
        members(NORTH_PORT, NEXT_LEADER).forEach(SimulatedMachine::cutPower);
        exchange.runFor(2 * SECOND);

        publishAndWait("release");

        assertThat(reports)
                .filteredOn(report -> report.partition() == RELEASES)
                .extracting(Statement.LockHeight::view)
                .containsExactly(2L);
    }

    @Test
    void recoveryTakesNoLongerAfterALongOutage() {
        long afterShort = recoveryAfterOutageOf(5 * SECOND);
        long afterLong = recoveryAfterOutageOf(300 * SECOND);

        assertThat(afterLong).isLessThan(afterShort + 3 * SECOND);
    }

    private long recoveryAfterOutageOf(long micros) {
        Runnable lift = exchange.network().isolate(members(NORTH_PORT, EAST_BANK, WEST_BANK));
        Publication release = publish("held up for " + micros);
        exchange.runFor(micros);
        assertThat(release.isAcknowledged()).isFalse();
        lift.run();
        long healedAt = nowMicros();
        exchange.runUntil(release::isAcknowledged);
        return nowMicros() - healedAt;
    }

    @Test
    void aLeaderWithAWrongClockCostsTimeButNotSafety() {
        member(NORTH_PORT).clock().setDateError(30L * 24 * 3600 * 1000);

        Publication release = publishAndWait("release");

        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
        assertThat(release.receipt().timeMillis())
                .isLessThanOrEqualTo(exchange.context().world().trueDateMillis());
    }
}
