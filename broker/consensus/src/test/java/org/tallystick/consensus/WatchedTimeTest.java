package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Records age by the voters' monotonic clocks. No wall clock or leader makes that faster (P1), and no leader stops it (P9). */
class WatchedTimeTest {
    private static final int PARTITION = 1;
    private static final int LEADER = LeaderSchedule.leader(PARTITION, 0, MEMBERS);
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();
    private static final List<Integer> VOTERS =
            ALL.stream().filter(member -> member != LEADER).toList();

    private final MemoryExchange exchange = new MemoryExchange(1);

    @ParameterizedTest
    @CsvSource({"1000, 66, 600000", "1000, 66, 40000", "120, 5, 3000", "40, 1, 900"})
    void manySmallLeapsDoNotAddUp(int retention, int everySeconds, long leapMillis) {
        long kept = secondsKept(retention, second -> setClocks(second / everySeconds * leapMillis));

        assertThat(kept).isBetween((long) retention, retention * 5 / 4 + 90L);
    }

    @Test
    void norDoLeapsWhileAllAreDown() {
        long kept = secondsKept(120, second -> {
            if (second % 5 == 4 && second < 100) {
                ALL.forEach(this::restart);
                setClocks(4000L * second);
            }
        });

        assertThat(kept).isBetween(120L, 340L);
    }

    /** Its monotonic clock leaps with the wall clocks, so it states every leap as watched. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoLeapsThatTheLeaderHides(boolean votersRestart) {
        long kept = secondsKept(120, second -> {
            if (votersRestart && second % 6 == 5 && second < 110) {
                restart(VOTERS.get(second / 6 % VOTERS.size()));
            }
            setClocks(1000L * Math.min(second, 110));
            exchange.node(0, LEADER).monotonicErrorMicros = SECOND * Math.min(second, 110);
        });

        assertThat(kept).isBetween(120L, 340L);
    }

    /** Its trim is wary, and right by the dates. So only the voters' monotonic clocks stand against it. */
    @Test
    void norDoesALeapThatTheLeaderStatesAsWatched() {
        var liar = new HastyLeader(exchange, PARTITION, true);

        long kept = secondsKept(120, second -> {
            if (second == 30) {
                setClocks(200_000);
                exchange.network = liar;
            }
        });

        assertThat(liar.hasProposedATrim()).isTrue();
        assertThat(kept).isBetween(120L, 340L);
    }

    /** Voters that have run for a minute allow that much more than they have measured. So only their wariness stands against it. */
    @Test
    void norOneOfUnderAMinute() {
        var liar = new HastyLeader(exchange, PARTITION, false);
        exchange.runFor(60 * SECOND);

        long kept = secondsKept(60, second -> {
            if (second == 30) {
                setClocks(50_000);
                exchange.network = liar;
            }
        });

        assertThat(liar.hasProposedATrim()).isTrue();
        assertThat(kept).isBetween(60L, 140L);
    }

    @Test
    void aLeaderThatKeepsStatingNoTimeLosesTheLead() {
        long kept = secondsKept(120, second -> {
            if (second % 14 == 13) {
                restart(LEADER);
            }
        });

        assertThat(kept).isBetween(120L, 360L);
    }

    @Test
    void aRollingRestartCostsLittleTime() {
        long kept = secondsKept(600, second -> {
            if (second >= 100 && second < 100 + 5 * MEMBERS && second % 5 == 0) {
                restart(second / 5 % MEMBERS);
            }
        });

        assertThat(kept).isBetween(600L, 900L);
    }

    /** The true age at which a record goes, or 2,000. */
    private long secondsKept(int retentionSeconds, IntConsumer eachSecond) {
        var retention = new Retention(1000L * retentionSeconds, Retention.UNLIMITED);
        exchange.govern(new CreateTopic("topic", 1, retention, false, 1));
        exchange.node(0, LEADER).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        int second = 0;
        for (; second < 2000 && !exchange.node(0, VOTERS.getFirst()).isTrimmed(PARTITION); second++) {
            eachSecond.accept(second);
            exchange.runFor(SECOND);
        }
        return second;
    }

    private void setClocks(long errorMillis) {
        exchange.nodes(0, ALL).forEach(node -> node.clockErrorMillis = errorMillis);
    }

    private void restart(int member) {
        exchange.start(0, member, exchange.node(0, member).journal());
    }
}
