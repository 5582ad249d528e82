package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** Topics without a limit by age were logged at level 2, and go on at a later level. Their records lose only so much of their age as a leap could have given them. */
class AgesAtTheUpgradeTest {
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final LevelTwoLog old = new LevelTwoLog(exchange, PARTITION);

    @Test
    void aLeastAgeDoesNotBeginAnew() {
        old.create(new Retention(Retention.UNLIMITED, Limits.KIB, 600_000));
        long loggedAt = exchange.now;
        IntStream.range(0, 3).forEach(_ -> publish());
        old.runFor(300);

        old.upgrade();

        assertThat(isTrimmedWithin(1000)).isTrue();
        assertThat(lastLevel()).isEqualTo(FormatLevel.LOWEST_RUN);
        assertThat((exchange.now - loggedAt) / SECOND).isBetween(600L, 1000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdleTopicAgesByWhatTheVotersHaveWatchedAndByNoLeap(boolean hasTimePassed) {
        old.create(Retention.FOREVER);
        publish();
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).clockErrorMillis = 7_200_000);
        publish();
        old.upgrade();
        assertThat(isTrimmedWithin(hasTimePassed ? 720 : 0)).isFalse();

        decide(new SetRetention("topic", new Retention(540_000, Retention.UNLIMITED)));

        assertThat(isTrimmedWithin(100)).isEqualTo(hasTimePassed);
        assertThat(lastLevel()).isEqualTo(FormatLevel.LOWEST_RUN);
    }

    /** It waits for the record's checkpoint. */
    private void publish() {
        old.publish(Limits.MIB);
        old.runFor(70);
    }

    private void decide(Change change) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(change));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < MEMBERS; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    private int lastLevel() {
        return exchange.node(0, 0).log(PARTITION).getLast().last().level();
    }

    private boolean isTrimmedWithin(long seconds) {
        return exchange.happensWithin(
                seconds * SECOND, () -> exchange.node(0, 0).isTrimmed(PARTITION));
    }
}
