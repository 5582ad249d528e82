package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.LeaderSchedule;

/** P1: a message is kept until its retention has truly passed, whatever a quorum's clocks do. It then goes, with no operator (P8). */
class WrongClocksTrimNothingEarlyTest {
    private static final int PARTITION = 1;
    private static final long DAY_MILLIS = 86_400_000;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();

    private final MemoryExchange exchange = new MemoryExchange(1);
    private long sequence;

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void clocksThatWereTwoDaysBehindInANewPartition(int slowClocks) {
        createTopic(DAY_MILLIS);
        setClocks(ALL.subList(0, slowClocks), -2 * DAY_MILLIS);
        publish();
        assertThat(exchange.happensWithin(90 * SECOND, () -> exchange.node(0, 0).height(PARTITION) == 2))
                .isTrue();

        setClocks(ALL, 0);

        assertThat(exchange.happensWithin(180 * SECOND, this::isTrimmed)).isFalse();
        publish();
    }

    /** After a restart no monotonic clock can tell a leap from an outage. */
    @ParameterizedTest
    @CsvSource({
        "20, 15, false",
        "20, 40, false",
        "20, 40, true",
        "120, 60, false",
        "120, 110, true",
        "600, 100, false",
        "20, 150, false",
        "20, 150, true",
        "120, 10, false",
        "120, 300, false",
        "120, 86400, true",
        "1000, 115, false"
    })
    void clocksThatLeapAhead(long retentionSeconds, long leapSeconds, boolean restarts) {
        createTopic(1000 * retentionSeconds);
        publish();
        long acknowledgedAt = exchange.now;
        assertThat(exchange.happensWithin(90 * SECOND, () -> exchange.node(0, 0).height(PARTITION) == 2))
                .isTrue();

        if (restarts) {
            ALL.forEach(
                    member -> exchange.start(0, member, exchange.node(0, member).journal()));
        }
        setClocks(ALL, 1000 * leapSeconds);

        assertIsKeptFor(retentionSeconds, acknowledgedAt);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 25, 100})
    void clocksThatLeapInABusyPartition(int leapSeconds) {
        createTopic(40_000);
        publish();
        long acknowledgedAt = exchange.now;

        for (int second = 0; second < 80 && !isTrimmed(); second++) {
            setClocks(ALL, second < 20 ? 0 : 1000L * leapSeconds);
            publish();
            exchange.happensWithin(SECOND, this::isTrimmed);
        }

        assertThat(isTrimmed()).isTrue();
        assertThat(exchange.now - acknowledgedAt).isGreaterThanOrEqualTo(40 * SECOND);
    }

    @Test
    void aLeapThatALyingLeaderHasSpreadOverEarlierBatches() {
        assertThat(microsKeptUnderALeaderThatDatesAhead(60, true)).isGreaterThanOrEqualTo(60 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"60, false", "480, true"})
    void thatLeaderWithoutALeapOrUnderALongerRetention(int retentionSeconds, boolean leaps) {
        assertThat(microsKeptUnderALeaderThatDatesAhead(retentionSeconds, leaps))
                .isGreaterThanOrEqualTo(retentionSeconds * SECOND);
    }

    /** The leader's dates gain two seconds with each batch, until they are 28 s ahead. Then the others may leap to them. */
    private long microsKeptUnderALeaderThatDatesAhead(int retentionSeconds, boolean leaps) {
        List<Integer> liar = List.of(LeaderSchedule.leader(PARTITION, 0, MEMBERS));
        createTopic(1000L * retentionSeconds);
        publish();
        long acknowledgedAt = exchange.now;

        for (int second = 0; second < 2 * retentionSeconds && !isTrimmed(); second++) {
            setClocks(leaps && second >= 25 ? ALL : liar, 2000L * Math.clamp(second - 10L, 0, 14));
            if (second < 60) {
                publish();
            }
            exchange.happensWithin(SECOND, this::isTrimmed);
        }
        return exchange.now - acknowledgedAt;
    }

    @Test
    void clocksThatLeapAgainAndAgainWhileMessagesCome() {
        createTopic(120_000);
        publish();
        long acknowledgedAt = exchange.now;

        for (int days = 1; days <= 30; days++) {
            setClocks(ALL, days * DAY_MILLIS);
            publish();
            exchange.runFor(SECOND);
        }

        assertIsKeptFor(120, acknowledgedAt);
    }

    @Test
    void aPartitionThatHoldsNothingMoreMakesNoMoreCheckpoints() {
        createTopic(20_000);
        publish();
        exchange.runUntil(this::isTrimmed);
        long height = exchange.node(0, 0).height(PARTITION);

        assertThat(exchange.happensWithin(
                        150 * SECOND, () -> exchange.node(0, 0).height(PARTITION) > height))
                .isFalse();
    }

    private void assertIsKeptFor(long retentionSeconds, long acknowledgedAt) {
        assertThat(exchange.happensWithin(2 * retentionSeconds * SECOND, this::isTrimmed))
                .isTrue();
        assertThat(exchange.now - acknowledgedAt).isGreaterThanOrEqualTo(retentionSeconds * SECOND);
        publish();
    }

    private void createTopic(long retentionMillis) {
        exchange.govern(new CreateTopic("topic", 1, new Retention(retentionMillis, Retention.UNLIMITED), false, 1));
    }

    private void setClocks(List<Integer> members, long errorMillis) {
        exchange.nodes(0, members).forEach(node -> node.clockErrorMillis = errorMillis);
    }

    private void publish() {
        Submission message = exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, sequence++, new byte[1]);
        exchange.node(0, 0).submit(message);
        exchange.runUntil(() -> exchange.node(0, 0).timesLogged(message) == 1);
    }

    private boolean isTrimmed() {
        return exchange.node(0, 0).isTrimmed(PARTITION);
    }
}
