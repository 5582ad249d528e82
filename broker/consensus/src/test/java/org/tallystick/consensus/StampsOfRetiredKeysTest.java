package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;

/**
 * Three of group 0's node keys are changed and then leak, and two members lie. A change is complete only once a quorum of group 1
 * has said that it has it, so at most two honest nodes there have not heard. Group 1 is then cut off, and a retention is lengthened.
 */
class StampsOfRetiredKeysTest {
    private static final int PARTITION = 2;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();
    private static final List<Integer> ROTATED = List.of(2, 3, 4);
    private static final List<Integer> THIEVES_AND_LIARS = List.of(2, 3, 4, 5, 6);

    private final MemoryExchange exchange = new MemoryExchange(2);

    @ParameterizedTest
    @CsvSource({"4, false", "7, true"})
    void theyBringAboutATrimOnlyWhileTheChangesAreNotComplete(int unawareOrLying, boolean trims) {
        exchange.govern(new CreateTopic("topic", 2, new Retention(40_000, Retention.UNLIMITED), false, 2));
        exchange.node(1, 0).submit(exchange.slice(1, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.runUntil(() -> exchange.node(1, 0).height(PARTITION) == 2);
        List<Integer> fooled = ALL.reversed().subList(0, unawareOrLying);
        exchange.hearsParent = node -> !fooled.contains(node.member);
        exchange.network =
                (from, to, _) -> from.seat.groupId() == 0 || fooled.contains(from.member) || !fooled.contains(to);
        fooled.forEach(member ->
                exchange.startInEpoch(0, 1, member, exchange.node(1, member).journal()));
        for (int member : ROTATED) {
            exchange.rotate(0, member);
            exchange.runFor(5 * SECOND);
        }

        exchange.hearsParent = _ -> false;
        MissedDecisionsTest.decide(exchange, new SetRetention("topic", Retention.DEFAULT));
        returnStampsUnderTheFoundingKeys();

        assertThat(exchange.happensWithin(90 * SECOND, () -> exchange.node(1, 6).isTrimmed(PARTITION)))
                .isEqualTo(trims);
        exchange.network = (_, _, _) -> true;
        assertThat(exchange.happensWithin(60 * SECOND, () -> exchange.node(1, 6).isTrimmed(PARTITION)))
                .isEqualTo(trims);
    }

    @Test
    void aStampStopsCountingWhenItsKeyIsRetired() {
        exchange.vouches = _ -> false;
        returnStampsUnderTheFoundingKeys();
        Replica follower = exchange.node(1, 0).replica;
        exchange.runFor(5 * SECOND);
        assertThat(follower.vouchesUntil()).isGreaterThan(exchange.now);

        exchange.rotate(0, 2);
        exchange.runUntil(() -> follower.epoch() == 1);

        assertThat(follower.vouchesUntil()).isLessThan(exchange.now);
    }

    private void returnStampsUnderTheFoundingKeys() {
        exchange.onAskingParent = (child, question) -> THIEVES_AND_LIARS.stream()
                .filter(member -> child.trustsKeyOf(0, member, 0))
                .forEach(member -> child.hearFromParent(
                        member, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, question.stamp(), List.of())));
    }
}
