package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

class RosterChangeTest extends SevenMemberStory {
    private final RandomRosterChanges members = new RandomRosterChanges(exchange, true);

    private void rotate(int... seats) {
        for (int seat : seats) {
            members.change(seat, false, _ -> {});
            exchange.runUntil(members::isDoneEverywhere);
        }
    }

    private int epoch() {
        return exchange.context().keyring().latest().epoch();
    }

    @Test
    void aChangeCostsAnIdlePartitionOneBatchAndANewAuthorityKeyCostsItNone() {
        Topic idle = topicOf("idle", 20);
        rotate(SOUTH_PORT);
        var holder = new Member(
                "customs",
                exchange.context().keyring().newAuthority(exchange.context().dice()));
        members.enact(new SeatChange(2, CUSTOMS, holder, true, List.of()), _ -> {});
        exchange.runFor(100 * SECOND);

        assertThat(epoch()).isEqualTo(2);
        assertThat(idle.lastPlacement()
                        .partitionsIn(0)
                        .mapToObj(exchange.context().messageRecord()::log))
                .hasSize(20)
                .allMatch(log -> log.size() == 1);
        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isZero();
    }

    @Test
    void aBatchThatRetiredKeysHadLockedIsStillCertified() {
        Runnable heal = exchange.network()
                .block((_, _, message) -> message instanceof Envelope envelope
                        && envelope.statements().stream()
                                .anyMatch(statement -> statement instanceof Statement.Vote vote
                                        && vote.phase() == Phase.COMMIT
                                        && exchange.context().messageRecord().leavesOf(vote).stream()
                                                .anyMatch(leaf -> leaf.partition() == RELEASES)));
        Publication release = publish("release 4711");
        members.change(NORTH_PORT, false, _ -> {});
        exchange.runUntil(() -> exchange.count(Milestone.NODE_RETIRED) == 1);
        assertThat(release.isAcknowledged()).isFalse();

        heal.run();
        exchange.runUntil(members::isDoneEverywhere);
        assertThat(readAt(INSURER)).containsExactly("release 4711");
        assertThat(exchange.context()
                        .messageRecord()
                        .log(RELEASES)
                        .getFirst()
                        .header()
                        .epoch())
                .isZero();
        assertHappened(Milestone.CHAIN_INHERITED);
    }

    @Test
    void aNodeWhoseLogEndsInAnEnactmentThatItsRosterLacksLearnsOfItFromThere() {
        exchange.network()
                .block((_, _, message) ->
                        epoch() > 0 && (message instanceof Proposal || message instanceof HistoryReply));
        members.change(SOUTH_PORT, false, _ -> {});
        exchange.runUntil(() -> epoch() == 1);
        exchange.runFor(SECOND);
        long height = exchange.context().keyring().latest().seatHistory().startOf(1);
        assertThat(member(INSURER).height(0)).isEqualTo(height);
        exchange.cutPowerEverywhere();
        member(INSURER).storage().loseRoster();
        member(INSURER).setHiddenFromApps(true);

        member(INSURER).start();
        exchange.runFor(SECOND);

        assertThat(member(INSURER).epochKnown()).isEqualTo(1);
    }

    @Test
    void ofTwoApprovedChangesForOneEpochOnlyOneCounts() {
        members.change(SOUTH_PORT, false, _ -> {});
        members.change(EAST_BANK, false, _ -> {});
        exchange.runUntil(members::isDoneEverywhere);

        assertThat(epoch()).isEqualTo(1);
        assertThat(exchange.count(Milestone.NODE_RETIRED)).isEqualTo(1);
        assertHappened(Milestone.RIVAL_CHANGE_LOST);
    }

    @Test
    void liarsWithEveryRetiredKeyFoolNeitherANewReaderNorAnEmptyNode() {
        List<String> texts =
                IntStream.range(0, 600).mapToObj(number -> "release " + number).toList();
        texts.forEach(this::publishAndWait);
        rotate(CUSTOMS, NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK, INSURER);
        exchange.runUntil(() -> exchange.context().keyring().leakedEpochs() == 7);
        exchange.runUntilCaughtUp(exchange.machines());
        liar(WEST_BANK, RetiredKeyLies.LIES.toArray(Lie[]::new));
        liar(INSURER, RetiredKeyLies.LIES.toArray(Lie[]::new));

        assertThat(readAt(INSURER)).isEqualTo(texts);
        assertHappened(Lie.HISTORY_BY_RETIRED_KEYS, Milestone.ANCHOR_SERVED);

        member(CUSTOMS).cutPower();
        assertThat(member(CUSTOMS).storage().wipe()).isTrue();
        member(CUSTOMS).storage().keep(exchange.context().keyring().latest());
        long lies = exchange.count(Lie.HISTORY_BY_RETIRED_KEYS);
        Runnable heal =
                exchange.network().block((from, _, message) -> from.isHonest() && message instanceof HistoryReply);
        member(CUSTOMS).start();
        exchange.runFor(10 * SECOND);
        heal.run();
        exchange.runUntilCaughtUp(exchange.honest());
        assertThat(exchange.count(Lie.HISTORY_BY_RETIRED_KEYS)).isGreaterThan(lies);

        SubscriberApp reader = exchange.readerOfOnly(CUSTOMS, releases);
        exchange.runUntil(() -> reader.texts().equals(texts));
        assertHappened(Lie.VIEW_BY_RETIRED_KEYS);
    }

    @Test
    void aRetiredKeyCannotMakeItsSuccessorThinkThatItHasForgotten() {
        rotate(CUSTOMS);
        publishAndWait("release 4711");
        exchange.runUntil(() -> exchange.context().keyring().leakedEpochs() == 1);
        liar(INSURER, Lie.COUNTER_BY_A_RETIRED_KEY);
        for (int start = 0; start < 8; start++) {
            member(CUSTOMS).cutPower();
            member(CUSTOMS).start();
            exchange.runFor(2 * SECOND);
        }

        assertHappened(Lie.COUNTER_BY_A_RETIRED_KEY);
        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isZero();
    }

    @Test
    void aGroupCountsAsAddedEvenIfItsKeysHaveChangedSince() {
        var wide = new SimulatedExchange(new World(1, null), 7, 2, 1, Tuning.DEFAULT);
        wide.groups().forEach(SimulatedExchange::startAll);
        var answers = new AtomicInteger();
        wide.addGroup(1, CUSTOMS, answers::incrementAndGet);
        wide.runUntil(() -> answers.get() == 1);
        var seats = new RandomRosterChanges(wide, false);
        seats.change(SOUTH_PORT, false, _ -> {});
        wide.runUntil(seats::isDoneEverywhere);

        wide.addGroup(1, CUSTOMS, answers::incrementAndGet);

        assertThat(wide.reaches(() -> answers.get() == 2, 10 * SECOND)).isTrue();
    }

    /**
     * Found by a random seed. An honest leader handed the partition back to its first choice before it had made the checkpoint, and
     * with two liars asking for every view that one ask moved all the others.
     */
    @Test
    void liarsThatWithholdTheCheckpointOfANewEpochAreNotHandedThePartitionBack() {
        Tuning usual = Tuning.DEFAULT;
        var shortProbation = new Tuning(
                usual.paceMicros(),
                usual.heartbeatMicros(),
                usual.silenceMicros(),
                usual.minPatienceMicros(),
                2 * SECOND,
                usual.clockToleranceMillis(),
                usual.uncertifiedBytes());
        var eager = new SimulatedExchange(new World(1, null), 7, shortProbation);
        eager.startAll();
        var created = new ArrayList<Topic>();
        eager.createTopic("idle", 14, CUSTOMS, created::add);
        eager.runUntil(() -> !created.isEmpty());
        for (int liar : List.of(SOUTH_PORT, SHIPPING_LINE)) {
            eager.conspiracy()
                    .recruit(
                            eager.member(liar),
                            List.of(Lie.CHECKPOINT_WITHHELD, Lie.ASKS_FOR_VIEWS, Lie.LEADERSHIP_PASSED_AMONG_LIARS),
                            1);
        }
        var changes = new RandomRosterChanges(eager, true);

        changes.change(NORTH_PORT, false, _ -> {});
        eager.runUntil(changes::isDoneEverywhere);

        assertThat(eager.count(Lie.CHECKPOINT_WITHHELD)).isPositive();
    }

    @Test
    void theRosterChangesDuringStormsOfFaultsAndLies() {
        var coverage = new Coverage();
        LongStream.rangeClosed(1, 30)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, seed % 5 == 0 ? 2 : 1, Set.of(Variant.ROSTERS), null))
                .toList()
                .forEach(outcome -> {
                    assertThat(outcome.violation())
                            .as("seed %d with --rosters", outcome.seed())
                            .isNull();
                    coverage.add(outcome.coverage());
                });
        assertThat(coverage.seen(Milestone.class))
                .contains(Milestone.MACHINE_REPLACED, Milestone.RIVAL_CHANGE_LOST, Milestone.RETIRED_KEYS_LEAKED);
    }
}
