package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A group runs on, and cannot tell what group 0 decides. It puts off its trims, and nothing else (NEW-CORE-39). */
class UnheardDecisionsTest {
    private static final Retention BRIEF = new Retention(10_000, Retention.UNLIMITED);

    @SuppressWarnings("NullAway.Init")
    private MemoryExchange exchange;

    private int group;
    private int partition;
    private long sequence;

    @Test
    void aGroupThatDoesNotHearItsParentTrimsNothing() {
        publishIn(1);
        exchange.hearsParent = _ -> false;
        lengthen();

        assertThat(exchange.happensWithin(30 * SECOND, this::isTrimmed)).isFalse();
    }

    @Test
    void aGroupWhoseParentIsBehindTrimsNothing() {
        publishIn(5);
        IntStream.of(2, 3, 4).forEach(other -> stop(other));
        List<Node> parents = all(1);
        exchange.hearsParent = node -> !parents.contains(node);
        lengthen();

        assertThat(exchange.happensWithin(25 * SECOND, this::isTrimmed)).isFalse();
    }

    @Test
    void aGroupTwoStepsDownTrims() {
        publishIn(5);
        IntStream.of(2, 3, 4).forEach(other -> stop(other));

        assertThat(exchange.happensWithin(20 * SECOND, this::isTrimmed)).isTrue();
    }

    /** The leader and one more are paused while it is decided. */
    @Test
    void nodesOfGroupZeroThatMissedTheDecisionCannotTrim() {
        publishIn(0);
        List<Node> paused = exchange.nodes(0, List.of(leader(), 6));
        assertThat(leader()).isNotIn(0, 6);
        paused.forEach(node -> node.isUp = false);
        lengthen();
        exchange.runFor(20 * SECOND);
        paused.forEach(node -> node.isUp = true);
        paused.forEach(node -> node.submit(message(0)));

        assertThat(exchange.happensWithin(15 * SECOND, this::isTrimmed)).isFalse();
    }

    @Test
    void votersThatMayLackADecisionRefuseATrim() {
        publishIn(1);
        int leader = leader();
        exchange.hearsParent = node -> node.member == leader;
        boolean[] isProposed = {false};
        exchange.network = (_, _, message) -> {
            isProposed[0] |= message instanceof Proposal proposal
                    && proposal.entries().stream()
                            .anyMatch(entry -> trims(entry.batch().checkpoint()));
            return true;
        };

        assertThat(exchange.happensWithin(30 * SECOND, this::isTrimmed)).isFalse();
        assertThat(isProposed[0]).isTrue();
    }

    @Test
    void whileGroupZeroIsDownItPublishesAndMakesCheckpointsUnderOneLeader() {
        publishIn(1);
        publishFor(16);
        long view = node().replica.viewOf(partition);
        stop(0);
        publishFor(4);
        Checkpoint before = checkpoints().getLast();

        publishFor(30);
        Checkpoint after = checkpoints().getLast();
        assertThat(after.start()).isEqualTo(before.start());
        assertThat(after.here().head().nextOffset()).isGreaterThan(sequence - 3);

        IntStream.range(0, MEMBERS)
                .forEach(member ->
                        exchange.start(0, member, exchange.node(0, member).journal()));
        publishFor(10);
        assertThat(checkpoints().getLast().start().height())
                .isGreaterThan(before.here().height());
        assertThat(node().replica.viewOf(partition)).isEqualTo(view);
    }

    @Test
    void withATrimPutOffItStillRemovesRowsAndCompletesAChangeOfKeys() {
        publishIn(1);
        // Four parents can pass decisions on, but cannot vouch that there are no more.
        exchange.vouches = parent -> parent.member < 4;
        exchange.runFor(20 * SECOND);

        MissedDecisionsTest.decide(exchange, new Revoke("member-0", "desk", null));
        exchange.runUntil(() -> !checkpoints().getLast().removal().rows().isEmpty());
        exchange.rotate(group, 6);
        exchange.runUntil(
                () -> node().replica.epoch() == 1 && node().replica.gauges().partitionsAwaitingRekeyCheckpoint() == 0);

        assertThat(isTrimmed()).isFalse();
    }

    @Test
    void twoSilentParentsDoNotStopTrims() {
        publishIn(1);
        exchange.vouches = parent -> parent.member >= 2;

        assertThat(exchange.happensWithin(20 * SECOND, this::isTrimmed)).isTrue();
    }

    /** A leader that hears no parent does what such a liar would. */
    @Test
    void aLeaderThatPutsOffEveryTrimIsReplaced() {
        publishIn(1);
        int leader = leader();
        exchange.hearsParent = node -> node.member != leader;

        publishFor(30);
        assertThat(isTrimmed()).isFalse();
        publishFor(175);

        assertThat(isTrimmed()).isTrue();
    }

    /** The topic has a partition in each group. */
    private void publishIn(int last) {
        exchange = new MemoryExchange(last + 1);
        group = last;
        partition = last + 1;
        exchange.govern(new CreateTopic("topic", last + 1, BRIEF, false, last + 1));
        publishFor(1);
    }

    /** One message a second, each of which must be logged within it. */
    private void publishFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            Submission message = message(sequence++);
            node().submit(message);
            exchange.runFor(SECOND);
            assertThat(node().timesLogged(message)).isOne();
        }
    }

    private void lengthen() {
        MissedDecisionsTest.decide(exchange, new SetRetention("topic", Retention.DEFAULT));
    }

    private void stop(int whole) {
        all(whole).forEach(node -> node.isUp = false);
    }

    private List<Node> all(int whole) {
        return exchange.nodes(whole, IntStream.range(0, MEMBERS).boxed().toList());
    }

    private int leader() {
        return LeaderSchedule.leader(partition, node().replica.viewOf(partition), MEMBERS);
    }

    private boolean isTrimmed() {
        return checkpoints().stream().anyMatch(UnheardDecisionsTest::trims);
    }

    private static boolean trims(@Nullable Checkpoint checkpoint) {
        return checkpoint != null && checkpoint.start().height() > 0;
    }

    private List<Checkpoint> checkpoints() {
        return node().log(partition).stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .toList();
    }

    private Submission message(long number) {
        return exchange.slice(group, partition, exchange.app(0, "desk"), 0, number, new byte[1]);
    }

    private Node node() {
        return exchange.node(group, 0);
    }
}
