package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;

/** A following group is away while group 0 decides something. It then needs a while to hear from group 0 again. */
class MissedDecisionsTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final Retention BRIEF = new Retention(25_000, Retention.UNLIMITED);

    private final MemoryExchange exchange;

    /** No outage or leap ages a record, so the retention and the wary minute have yet to pass after one. */
    private static final long UNCOUNTED_MICROS = 90 * SECOND;

    MissedDecisionsTest() {
        exchange = new MemoryExchange(2);
        exchange.govern(new CreateTopic("topic", 2, BRIEF, false, 2));
        node(0).submit(message(0));
        exchange.runUntil(() -> node(0).height(PARTITION) == 2);
        // An earlier outage, which includes the further minute for which a trim waits after a restart.
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = false);
        exchange.happensWithin(110 * SECOND, () -> false);
        IntStream.range(0, MEMBERS)
                .forEach(member -> exchange.start(GROUP, member, node(member).journal()));
        exchange.runUntil(() -> node(0).height(PARTITION) == 3);
        exchange.runFor(2 * SECOND);
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTrimsNothingUnderARetentionThatHasBeenLengthened(boolean restarts) {
        decide(new SetRetention("topic", Retention.DEFAULT));

        comeBack(restarts);
        exchange.happensWithin(15 * SECOND + UNCOUNTED_MICROS, () -> false);
        exchange.hearsParent = _ -> true;
        exchange.runFor(15 * SECOND);

        assertThat(isTrimmed()).isFalse();
    }

    @Test
    void norAfterAnOutageOfItsNetwork() {
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = true);
        exchange.network = (from, _, _) -> from.seat.groupId() != GROUP;
        exchange.hearsParent = _ -> false;
        decide(new SetRetention("topic", Retention.DEFAULT));
        exchange.runFor(40 * SECOND);

        exchange.network = (_, _, _) -> true;
        exchange.happensWithin(UNCOUNTED_MICROS, () -> false);
        exchange.hearsParent = _ -> true;

        assertThat(exchange.happensWithin(15 * SECOND, this::isTrimmed)).isFalse();
    }

    /** The monotonic clock has stood still, and only the wall clock has gone on. */
    @Test
    void norAfterItsMachinesWereSuspended() {
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = true);
        exchange.hearsParent = _ -> false;
        decide(new SetRetention("topic", Retention.DEFAULT));

        IntStream.range(0, MEMBERS).forEach(member -> node(member).clockErrorMillis = 100_000);
        exchange.happensWithin(UNCOUNTED_MICROS, () -> false);
        exchange.hearsParent = _ -> true;

        assertThat(exchange.happensWithin(15 * SECOND, this::isTrimmed)).isFalse();
    }

    @Test
    void itTrimsOnceItHasHeardThatNothingWasDecided() {
        comeBack(true);
        exchange.hearsParent = _ -> true;

        assertThat(exchange.happensWithin(10 * SECOND + UNCOUNTED_MICROS, this::isTrimmed))
                .isTrue();
    }

    @Test
    void itTrimsNothingHoweverLongItsParentStaysDown() {
        decide(new SetRetention("topic", Retention.DEFAULT));
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).isUp = false);

        comeBack(true);

        assertThat(exchange.happensWithin(630 * SECOND, this::isTrimmed)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLogsNothingOfAnAppThatHasBeenRevoked(boolean restarts) {
        decide(new Revoke("member-0", "desk", null));

        comeBack(restarts);
        exchange.runFor(SECOND / 2);
        node(0).submit(message(1));
        exchange.runFor(SECOND / 2);
        exchange.hearsParent = _ -> true;
        exchange.runFor(5 * SECOND);

        assertThat(node(0).timesLogged(message(1))).isZero();
    }

    /**
     * A revocation succeeds once a quorum of every group says that it has stored it. Here that is the least there can be: three honest
     * nodes have it, two have lied, and two were down. They all then stay cut off from their parent.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLogsNothingOfARevokedAppOnceAQuorumHasStoredThatThoughItsParentIsOutOfReach(boolean restarts) {
        List<Node> informed = exchange.nodes(GROUP, List.of(4, 5, 6));
        informed.forEach(node -> node.isUp = true);
        decide(new Revoke("member-0", "desk", null));
        exchange.runUntil(() -> informed.stream()
                .allMatch(node -> node.height(0) == exchange.node(0, 0).height(0)));
        informed.forEach(node -> node.isUp = false);
        exchange.network = (from, _, sent) -> from.seat.groupId() != GROUP || !(sent instanceof HistoryReply);
        comeBack(restarts);

        for (int second = 0; second < 60; second++) {
            node(second % MEMBERS).submit(message(1));
            exchange.runFor(SECOND);
        }

        assertThat(node(0).height(0)).isLessThan(node(6).height(0));
        assertThat(IntStream.range(0, MEMBERS)).allMatch(member -> node(member).timesLogged(message(1)) == 0);

        // A group that could log nothing at all would pass that too.
        exchange.network = (_, _, _) -> true;
        exchange.runFor(5 * SECOND);
        Submission other = exchange.slice(GROUP, PARTITION, exchange.app(0, "other"), 0, 0, new byte[1]);
        List.of(message(1), other).forEach(node(0)::submit);
        exchange.runUntil(() -> node(0).timesLogged(other) == 1);
        assertThat(node(0).timesLogged(message(1))).isZero();
    }

    private void decide(Change change) {
        decide(exchange, change);
    }

    static void decide(MemoryExchange exchange, Change change) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(change));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; change instanceof SetRetention && voter < 5; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    /** A paused node is woken by a resend. */
    private void comeBack(boolean restarts) {
        exchange.happensWithin(100 * SECOND, () -> false);
        exchange.hearsParent = _ -> false;
        for (int member = 0; member < MEMBERS; member++) {
            if (restarts) {
                exchange.start(GROUP, member, node(member).journal());
            } else {
                node(member).isUp = true;
                node(member).submit(message(0));
            }
        }
    }

    private boolean isTrimmed() {
        return node(0).log(PARTITION).stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .anyMatch(checkpoint -> checkpoint.start().height() > 0);
    }

    private Submission message(long sequence) {
        return exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, sequence, new byte[1]);
    }

    private Node node(int member) {
        return exchange.node(GROUP, member);
    }
}
