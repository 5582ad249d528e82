package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;

/**
 * Group 0 fails when its last decision has reached f nodes of another group, or fewer, and they pass it on only when it is old. They refuse
 * batches that do not name it, and two more members give no help. The group's topics must not wait for group 0 (P8).
 */
class StrandedDecisionTest {
    private static final int GOVERNANCE = Catalog.GOVERNANCE_PARTITION;
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int HOME = 2;
    private static final int FIRST_FAULTY = 5;

    private final MemoryExchange exchange = new MemoryExchange(2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theOthersWereCutOffAndTwoMembersAreDown(int holders) {
        strandADecisionAt(holders);
        List.of(5, 6).forEach(member -> node(member).isUp = false);
        exchange.network = (_, _, _) -> true;

        assertThatAMessageIsLogged();
    }

    @Test
    void twoLiarsLookWellAndVoteForNothing() {
        strandADecisionAt(2);
        exchange.network = (from, _, sent) -> from.member < FIRST_FAULTY || sent instanceof Heartbeat;

        assertThatAMessageIsLogged();
    }

    @Test
    void theOthersAreInTouchAgainBeforeTwoMembersFail() {
        strandADecisionAt(2);
        exchange.network = (_, _, _) -> true;
        exchange.runFor(5 * SECOND);
        List.of(5, 6).forEach(member -> node(member).isUp = false);

        assertThatAMessageIsLogged();
    }

    @Test
    void orBeforeTwoLiarsStopVoting() {
        strandADecisionAt(2);
        exchange.network = (_, _, _) -> true;
        exchange.runFor(5 * SECOND);
        exchange.network = (from, _, sent) -> from.member < FIRST_FAULTY || sent instanceof Heartbeat;

        assertThatAMessageIsLogged();
    }

    private void strandADecisionAt(int holders) {
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        exchange.network = (from, _, _) -> from.seat.groupId() != GROUP;
        exchange.hearsParent = node -> node.member < holders;
        exchange.govern(new CreateTopic("last", 1));
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).isUp = false);
        exchange.runFor(40 * SECOND);
        assertThat(node(0).height(GOVERNANCE)).isGreaterThan(node(HOME).height(GOVERNANCE));
    }

    /** The app sends it once a second, to every honest member. */
    private void assertThatAMessageIsLogged() {
        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
        for (int second = 0; second < 240 && node(HOME).timesLogged(message) == 0; second++) {
            IntStream.range(0, FIRST_FAULTY).forEach(member -> node(member).submit(message));
            exchange.runFor(SECOND);
        }

        assertThat(node(HOME).timesLogged(message)).isOne();
    }

    private Node node(int member) {
        return exchange.node(GROUP, member);
    }
}
